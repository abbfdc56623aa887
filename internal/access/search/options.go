package search

import (
	"fmt"
	"strings"
)

// An option is one that a tool was given, under the name that a table has for it.
type option struct{ name, value string }

// A table is the options that are understood. Each of its lines is a name and then the spellings that mean it.
// A spelling that ends in "=" takes a value, and one that ends in "?" may have one attached.
type table map[string]spelling

type spelling struct {
	name           string
	needs, permits bool // a value
}

func tableOf(lines ...string) table {
	t := table{}
	for _, line := range lines {
		fields := strings.Fields(line)
		for _, s := range fields[1:] {
			t[strings.TrimRight(s, "=?")] = spelling{fields[0], strings.HasSuffix(s, "="), strings.HasSuffix(s, "?")}
		}
	}
	return t
}

// parse reads arguments as GNU's getopt does, but knows no abbreviations.
func (t table) parse(args []string) (options []option, operands []string, err error) {
	for len(args) > 0 {
		arg := args[0]
		if args = args[1:]; arg == "--" {
			break
		} else if len(arg) < 2 || arg[0] != '-' {
			operands = append(operands, arg)
			continue
		}
		flag, value, attached := strings.Cut(arg, "=")
		if arg[1] != '-' {
			flag, value, attached = arg[:2], arg[2:], len(arg) > 2
		}
		s, known := t[flag]
		switch short := len(flag) == 2; {
		case !known, short && strings.IndexAny(value, "=") == 0, s.needs && !attached && len(args) == 0:
			return nil, nil, fmt.Errorf("the option %s", flag)
		case s.needs && !attached:
			value, args = args[0], args[1:]
		case attached && !s.needs && !s.permits:
			if !short || strings.HasPrefix(value, "-") || value == "" {
				return nil, nil, fmt.Errorf("the option %s", arg)
			}
			args, value = append([]string{"-" + value}, args...), ""
		}
		options = append(options, option{s.name, value})
	}
	return options, append(operands, args...), nil
}
