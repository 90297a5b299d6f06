package api

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/usertext"
)

// readBody leaves v as it is if there is no body.
func readBody(w http.ResponseWriter, r *http.Request, v any, example string) error {
	return readLongBody(w, r, v, example, maxBody)
}

func readLongBody(w http.ResponseWriter, r *http.Request, v any, example string, limit int64) error {
	body, err := readText(w, r, limit)
	if err != nil {
		return err
	}
	// A mistyped field would otherwise publish something that was not meant.
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(v); !errors.Is(err, io.EOF) && (err != nil || !json.Valid(body)) {
		return unlike(example, err)
	}
	return nil
}

func readText(w http.ResponseWriter, r *http.Request, limit int64) ([]byte, error) {
	body, err := io.ReadAll(usertext.NewReader(http.MaxBytesReader(w, r.Body, limit)))
	if err != nil {
		return nil, invalid("%w; it may have %d bytes", err, limit)
	}
	if !utf8.Valid(body) || hasLoneSurrogate(body) { // The decoder would change such text without a word.
		return nil, invalid("the body must be UTF-8, with no \\u escape that is half of a pair")
	}
	return body, nil
}

// unlike returns the error for a body that could not be decoded.
func unlike(example string, err error) error {
	if errors.Is(err, lanternway.ErrInvalid) {
		return err
	}
	return invalid("the body must be JSON like %s, with no other fields: %.200s", example, faultIn(err))
}

// faultIn says what is wrong with a body, without naming Go's types.
func faultIn(err error) string {
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return fmt.Sprintf("%s cannot be this %s", cmp.Or(wrong.Field, "it"), wrong.Value)
	}
	if err == nil {
		return "there is more after its end"
	}
	return strings.TrimPrefix(err.Error(), "json: ")
}

func hasLoneSurrogate(document []byte) bool {
	const escapeSize = len(`\u0000`)
	for i := 0; i < len(document); i++ {
		if document[i] != '\\' {
			continue
		}
		if first := escapedRune(document[i:]); utf16.IsSurrogate(first) {
			i += escapeSize
			if utf16.DecodeRune(first, escapedRune(document[i:])) == utf8.RuneError {
				return true
			}
		}
		i++
	}
	return false
}

// escapedRune returns the value of the \u escape that text begins with, or 0.
func escapedRune(text []byte) rune {
	digits, isEscape := bytes.CutPrefix(text, []byte(`\u`))
	if !isEscape || len(digits) < 4 {
		return 0
	}
	value, _ := strconv.ParseUint(string(digits[:4]), 16, 16) // The decoder refuses a bad one.
	return rune(value)
}
