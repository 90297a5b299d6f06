package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func readValueIn(body string) (value Value, err error) {
	err = readBody(httptest.NewRecorder(), httptest.NewRequest(http.MethodPut, "/", strings.NewReader(body)), &value, "")
	return value, err
}

func TestABodysTextIsTakenAsItIsOrRefused(t *testing.T) {
	for written, want := range map[string]string{
		"café": "café", `\ud83d\ude00\u00e9`: "😀é", `\\ud800`: `\ud800`, `\ufffd`: "\ufffd",
		"caf\xe9": "", `caf\udce9`: "", `\ud83d`: "", `\ud83d\u00e9`: "",
	} {
		got, err := readValueIn(`{"value": "` + written + `"}`)
		if (err != nil) != (want == "") || (err == nil && *got.Value != want) {
			t.Errorf("%q is not read as %q (%v)", written, want, err)
		}
	}
}

func FuzzReadBody(f *testing.F) {
	f.Add(`\ud83d\ude00 caf\u00e9 \\`)
	f.Fuzz(func(t *testing.T, text string) {
		got, err := readValueIn(`{"value": "` + text + `"}`)
		meant := strings.Contains(text, "\ufffd") || strings.Contains(strings.ToLower(text), `\ufffd`)
		if err == nil && got.Value != nil && strings.Contains(*got.Value, "\ufffd") && !meant {
			t.Errorf("%q has become %q", text, *got.Value)
		}
	})
}
