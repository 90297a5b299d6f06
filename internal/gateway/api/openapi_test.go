package api

import (
	"cmp"
	"encoding/json"
	"math"
	"path"
	"slices"
	"testing"
)

// A schema is as much of JSON Schema as it takes to notice that openapi.json
// and the server have drifted apart.
type schema struct {
	Ref                  string `json:"$ref"`
	Type                 string
	Required             []string
	Properties           map[string]*schema
	AdditionalProperties others
	Items                *schema
	AnyOf                []*schema
}

// others describes the fields that a schema does not name. True and false describe none.
type others struct{ schema *schema }

func (o *others) UnmarshalJSON(text []byte) error {
	if text[0] != '{' {
		return nil
	}
	return json.Unmarshal(text, &o.schema)
}

type schemas map[string]*schema

// checkDocument checks a document against the named schema of openapi.json.
func checkDocument(t *testing.T, name, document string) {
	t.Helper()
	all := decode[struct{ Components struct{ Schemas schemas } }](t, string(openAPI)).Components.Schemas
	all.check(t, name, all[name], decode[any](t, document))
}

func (all schemas) check(t *testing.T, at string, s *schema, value any) {
	if s != nil && s.Ref != "" {
		s = all[path.Base(s.Ref)]
	}
	if s == nil {
		t.Errorf("openapi.json does not describe %s", at)
		return
	}
	var fits bool
	is := func(name string) bool {
		return s.Type == name || slices.ContainsFunc(s.AnyOf, func(one *schema) bool { return one.Type == name })
	}
	switch v := value.(type) {
	case nil:
		fits = is("null")
	case bool:
		fits = is("boolean")
	case string:
		fits = s.Type == "string"
	case float64:
		fits = s.Type == "number" || s.Type == "integer" && v == math.Trunc(v)
	case []any:
		fits = s.Type == "array"
		for _, item := range v {
			all.check(t, at+"[]", s.Items, item)
		}
	case map[string]any:
		fits = s.Type == "object"
		for _, name := range s.Required {
			if v[name] == nil {
				t.Errorf("%s lacks %s", at, name)
			}
		}
		for name, field := range v {
			all.check(t, at+"."+name, cmp.Or(s.Properties[name], s.AdditionalProperties.schema), field)
		}
	}
	if !fits {
		t.Errorf("%s is %v, and openapi.json says %q", at, value, s.Type)
	}
}

// Generators make a required field of one that has a default, and the simplest call would then not compile.
func TestNoFieldOfARequestHasADefault(t *testing.T) {
	type withDefaults struct {
		Properties map[string]struct{ Default any }
	}
	all := decode[struct {
		Components struct{ Schemas map[string]withDefaults }
	}](t, string(openAPI)).Components.Schemas
	for _, name := range []string{"Offer", "Batch", "Lookups", "Names"} {
		for field, s := range all[name].Properties {
			if s.Default != nil {
				t.Errorf("%s.%s has one", name, field)
			}
		}
	}
}
