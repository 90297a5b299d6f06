package files

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/lanternway/lanternway/internal/lazy"
	"github.com/lanternway/lanternway/internal/usertext"
)

// ReadConfig calls set with each setting of a config file and its value, or each
// of its values if it is a list. Whatever set or the file gets wrong is an *Error.
func ReadConfig(path string, set func(setting, value string) error) error {
	text, err := readText(path)
	if err != nil {
		return err
	}
	var settings map[string]any
	if err := decode(path, text, &settings); err != nil {
		return err
	}
	for _, setting := range slices.Sorted(maps.Keys(settings)) {
		values, isList := settings[setting].([]any)
		if !isList {
			values = []any{settings[setting]}
		}
		for _, value := range values {
			if err := setChecked(set, setting, fmt.Sprint(value)); err != nil {
				return &Error{path, lineOf(regexp.QuoteMeta(setting), text), err}
			}
		}
	}
	return nil
}

// setChecked refuses a value such as "C:\temp\node", which is valid TOML and has a tab and a line break in it.
func setChecked(set func(setting, value string) error, setting, value string) error {
	if strings.ContainsFunc(value, unicode.IsControl) && !IsLink(value) {
		return fmt.Errorf("%s has a control character in it: %s", setting, backslashAdvice)
	}
	return set(setting, value)
}

// goodToken is too long to guess, and needs no escaping in a header or a URL.
var goodToken = lazy.Regexp(`^[\w.~-]{20,}$`)

// Token returns the token in the file at path, after writing a new one if there
// is no such file.
func Token(path string) (string, error) {
	text, err := readText(path)
	if errors.Is(err, fs.ErrNotExist) {
		text = []byte(rand.Text() + "\n")
		if err = MakeFolder(filepath.Dir(path)); err == nil {
			err = create(path, 0o600, func(f *os.File) error {
				_, err := f.Write(text)
				return err
			})
		}
	}
	if err != nil {
		return "", fmt.Errorf("the token file: %w", err)
	}
	token := usertext.Clean(string(text))
	if !goodToken().MatchString(token) {
		return "", &Error{Path: path, Err: errors.New("a token must be at least 20 letters and digits; remove the file to get a new one")}
	}
	return token, nil
}
