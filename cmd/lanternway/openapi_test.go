package main

import (
	"bytes"
	"io"
	"mime"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"strings"

	"github.com/rogpeppe/go-internal/testscript"
	"github.com/santhosh-tekuri/jsonschema/v6"
)

// A description is a node's openapi.json.
type description struct {
	ts       *testscript.TestScript
	document any
	compiler *jsonschema.Compiler
}

func describedBy(ts *testscript.TestScript, node *url.URL) description {
	response, err := http.Get("http://" + node.Host + "/openapi.json")
	ts.Check(err)
	defer response.Body.Close()
	d := description{ts: ts, compiler: jsonschema.NewCompiler()}
	d.document, err = jsonschema.UnmarshalJSON(response.Body)
	ts.Check(err)
	d.compiler.AssertFormat()
	ts.Check(d.compiler.AddResource("openapi.json", d.document))
	return d
}

// at returns the object at the end of some steps into the document, and those steps after any $ref.
func (d description) at(steps ...string) (map[string]any, []string) {
	object := d.document.(map[string]any)
	for i, step := range steps {
		next, ok := object[step].(map[string]any)
		if !ok {
			d.ts.Fatalf("openapi.json has no %q", steps[:i+1])
		}
		if ref, ok := next["$ref"].(string); ok {
			return d.at(append(strings.Split(ref, "/")[1:], steps[i+1:]...)...)
		}
		object = next
	}
	return object, steps
}

func (d description) templateOf(path string) string {
	paths, _ := d.at("paths")
	for template := range paths {
		if regexp.MustCompile("^" + regexp.MustCompile(`\{\w+\}`).ReplaceAllString(template, "[^/]+") + "$").MatchString(path) {
			return template
		}
	}
	return path
}

// validate checks a document against the schema at the end of some steps.
func (d description) validate(document []byte, steps ...string) error {
	_, steps = d.at(steps...)
	location := "openapi.json#"
	for _, step := range steps {
		location += "/" + url.PathEscape(strings.ReplaceAll(step, "/", "~1"))
	}
	schema, err := d.compiler.Compile(location)
	d.ts.Check(err)
	value, err := jsonschema.UnmarshalJSON(bytes.NewReader(document))
	if err != nil {
		return err
	}
	return schema.Validate(value)
}

func call(ts *testscript.TestScript, _ bool, args []string) {
	status, method, body := args[0], args[1], []byte(append(args, "")[3])
	request, err := http.NewRequest(method, args[2], bytes.NewReader(body))
	ts.Check(err)
	response, err := http.DefaultClient.Do(request)
	ts.Check(err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	ts.Check(err)
	if ts.Stdout().Write(answer); strconv.Itoa(response.StatusCode) != status {
		ts.Fatalf("the status is %d", response.StatusCode)
	}

	d := describedBy(ts, request.URL)
	operation := func(steps ...string) []string {
		return append([]string{"paths", d.templateOf(request.URL.Path), strings.ToLower(method)}, steps...)
	}
	if len(body) > 0 {
		err := d.validate(body, operation("requestBody", "content", "application/json", "schema")...)
		if refused := status == "400" || status == "422"; refused != (err != nil) {
			ts.Fatalf("the node answers %s, and by openapi.json the body's fault is %v", status, err)
		}
	}
	mediaType, _, _ := mime.ParseMediaType(response.Header.Get("Content-Type"))
	schema := operation("responses", status, "content", mediaType, "schema")
	if d.at(schema...); strings.HasSuffix(mediaType, "x-ndjson") {
		for line := range bytes.Lines(answer) {
			ts.Check(d.validate(line, schema...))
		}
	} else if strings.HasSuffix(mediaType, "json") {
		ts.Check(d.validate(answer, schema...))
	}
}
