package api

import (
	"iter"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// CountElements returns how many nested messages and items of lists an encoded message has, and allocates nothing.
// It returns -1 if the message is malformed, or if it has a field, at any depth, that its type does not have.
// Two bytes on the wire can become a hundred in memory, so its size alone does not tell what decoding will take.
func CountElements(wire []byte, message protoreflect.MessageDescriptor) (elements int) {
	fields := message.Fields()
	for len(wire) > 0 {
		number, kind, tag := protowire.ConsumeTag(wire)
		if tag < 0 {
			return -1
		}
		size := protowire.ConsumeFieldValue(number, kind, wire[tag:])
		if size < 0 {
			return -1
		}
		value := wire[tag : tag+size]
		wire = wire[tag+size:]
		switch field := fields.ByNumber(number); {
		case field == nil:
			return -1
		case field.Message() != nil && kind == protowire.BytesType:
			nested, _ := protowire.ConsumeBytes(value)
			inner := CountElements(nested, field.Message())
			if inner < 0 {
				return -1
			}
			elements += 1 + inner
		case field.IsPacked():
			elements += size
		case field.IsList():
			elements++
		}
	}
	return elements
}

// SplitFields cuts an encoded message, between its fields, into parts of about 64 KiB. Merged, they make the message.
// From a malformed field on, all is in one part.
func SplitFields(wire []byte) iter.Seq[[]byte] {
	const partBytes = 64 << 10
	return func(yield func([]byte) bool) {
		for rest := wire; len(rest) > 0; {
			end := 0
			for end < min(partBytes, len(rest)) {
				if _, _, size := protowire.ConsumeField(rest[end:]); size < 0 {
					end = len(rest)
				} else {
					end += size
				}
			}
			if !yield(rest[:end]) {
				return
			}
			rest = rest[end:]
		}
	}
}

// CountJSONElements is [CountElements] for JSON: it counts the objects, and the other items of arrays.
func CountJSONElements(text []byte) (elements int) {
	var arrays uint64 // a bit for each level, innermost lowest; no request nests deeper than it holds
	for i, expectItem := 0, false; i < len(text); i++ {
		c := text[i]
		if c <= ' ' {
			continue
		} else if c == '{' || expectItem && c != ']' {
			elements++
		}
		switch c {
		case '"':
			for i++; i < len(text) && text[i] != '"'; i++ {
				if text[i] == '\\' {
					i++
				}
			}
		case '{':
			arrays <<= 1
		case '[':
			arrays = arrays<<1 | 1
		case '}', ']':
			arrays >>= 1
		}
		expectItem = c == '[' || c == ',' && arrays&1 == 1
	}
	return elements
}
