package mcp

import (
	"context"
	"encoding/json"
	"reflect"

	"github.com/google/jsonschema-go/jsonschema"
	sdk "github.com/modelcontextprotocol/go-sdk/mcp"
)

// A handler's error is shown to the model, as a result that has failed.
type handler[A any] func(ctx context.Context, args A) (*reply, error)

// Clients go by these hints in deciding which calls to ask a person about.
var (
	looks   = &sdk.ToolAnnotations{ReadOnlyHint: true, OpenWorldHint: new(false)}
	adds    = &sdk.ToolAnnotations{DestructiveHint: new(false), OpenWorldHint: new(false)}
	changes = &sdk.ToolAnnotations{DestructiveHint: new(true), OpenWorldHint: new(false)}
)

func add[A any](s *session, name string, hints *sdk.ToolAnnotations, handle handler[A], description string) {
	tool := &sdk.Tool{Name: name, Description: description, Annotations: hints, InputSchema: schemaOf[A]()}
	s.readOnly[name] = hints.ReadOnlyHint
	sdk.AddTool(s.server, tool, func(ctx context.Context, _ *sdk.CallToolRequest, args A) (*sdk.CallToolResult, any, error) {
		if err := ctx.Err(); err != nil {
			return nil, nil, err
		}
		r, err := handle(ctx, args)
		if err != nil {
			r = failure("Error: %v", err)
		}
		if ctx.Err() == nil { // or else the client has cancelled the call, and will not look at the reply
			s.sending, r.onlyLooked = r, hints.ReadOnlyHint
		}
		return r.result(), nil, nil
	})
}

// shapes says what a Go type alone cannot.
var shapes = map[reflect.Type]*jsonschema.Schema{
	reflect.TypeFor[int]():        {Type: "number"},
	reflect.TypeFor[bool]():       {Type: "boolean", Default: json.RawMessage(`false`)},
	reflect.TypeFor[[]string]():   {Type: "array", Items: &jsonschema.Schema{Type: "string"}, MinItems: new(1)},
	reflect.TypeFor[exclusions](): {Type: "array", Items: &jsonschema.Schema{Type: "string"}, Default: json.RawMessage(`[]`)},
	reflect.TypeFor[sortOrder]():  {Type: "string", Enum: []any{"name", "size"}, Default: json.RawMessage(`"name"`)},
}

func schemaOf[A any]() *jsonschema.Schema {
	schema, err := jsonschema.For[A](&jsonschema.ForOptions{TypeSchemas: shapes})
	if err != nil {
		panic(err) // the types are ours
	}
	simplify(schema)
	return schema
}

// simplify leaves the plain kind of schema that the reference server has, and that every model's API takes.
func simplify(schema *jsonschema.Schema) {
	schema.AdditionalProperties = nil
	if schema.Items != nil {
		schema.Type, schema.Types = "array", nil // and not null
		simplify(schema.Items)
	}
	if schema.Type == "object" && schema.Properties == nil {
		schema.Properties = map[string]*jsonschema.Schema{}
	}
	for _, property := range schema.Properties {
		simplify(property)
	}
}
