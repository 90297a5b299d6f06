package scenario

import (
	"maps"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"
)

// bind stores a parsed TOML value in the field for its key. The library's own
// decoder speaks of Go types in its errors, and does not know our ranges. No
// number may be negative unless its rule is "signed"; a "share" is at most 1.
func (s *Scenario) bind(key, rule string, value any, field reflect.Value) error {
	if field.Type() == reflect.TypeFor[time.Duration]() {
		return s.bindDuration(key, rule, value, field)
	}
	switch field.Kind() {
	case reflect.Struct:
		return s.bindTable(key, value, field)
	case reflect.Slice:
		return s.bindList(key, value, field)
	case reflect.Map:
		s.Expect = map[string]string{}
		return s.bindBounds(key, value)
	case reflect.Int, reflect.Uint64, reflect.Float64:
		return s.bindNumber(key, rule, value, field)
	}
	if reflect.TypeOf(value) == field.Type() {
		field.Set(reflect.ValueOf(value))
		return nil
	}
	if field.Kind() == reflect.Bool {
		return s.Errorf(key, "must be true or false")
	}
	return s.Errorf(key, "must be a string, in quotes")
}

func (s *Scenario) bindDuration(key, rule string, value any, field reflect.Value) error {
	text, _ := value.(string)
	d, err := time.ParseDuration(text)
	if err != nil {
		return s.Errorf(key, `must be a time with its unit, such as "120ms", "45s" or "6h"`)
	}
	if d < 0 && rule != "signed" {
		return s.Errorf(key, "must not be negative")
	}
	field.SetInt(int64(d))
	return nil
}

func (s *Scenario) bindNumber(key, rule string, value any, field reflect.Value) error {
	number, isFloat := value.(float64)
	whole, isWhole := value.(int64)
	if isWhole {
		number = float64(whole)
	}
	switch {
	case !isWhole && !field.CanFloat():
		return s.Errorf(key, "must be a whole number")
	case !isWhole && !isFloat, math.IsNaN(number), math.IsInf(number, 0):
		return s.Errorf(key, "must be a number")
	case number < 0:
		return s.Errorf(key, "must not be negative")
	case number > 1 && rule == "share":
		return s.Errorf(key, "is a share, so it must be between 0 and 1")
	}
	field.Set(reflect.ValueOf(value).Convert(field.Type()))
	return nil
}

func (s *Scenario) bindTable(key string, value any, target reflect.Value) error {
	table, ok := value.(map[string]any)
	if !ok {
		return s.Errorf(key, "must be a table")
	}
	if d, ok := reflect.TypeAssert[defaulter](target.Addr()); ok {
		d.setDefaults()
	}
	var known []string
	for about, field := range target.Fields() {
		name, rule, _ := strings.Cut(about.Tag.Get("key"), ",")
		if name == "" {
			continue
		}
		known = append(known, name)
		if value, ok := table[name]; ok {
			if err := s.bind(join(key, name), rule, value, field); err != nil {
				return err
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(table)) {
		if !slices.Contains(known, name) {
			return s.Errorf(join(key, name), "unknown key; the keys here are %s", strings.Join(known, ", "))
		}
	}
	return nil
}

func (s *Scenario) bindList(key string, value any, field reflect.Value) error {
	list, ok := value.([]any)
	switch {
	case !ok && field.Type().Elem().Kind() == reflect.Struct:
		return s.Errorf(key, "may be repeated, so write it as [[%s]]", key)
	case !ok:
		list = []any{value}
	}
	field.Set(reflect.MakeSlice(field.Type(), len(list), len(list)))
	for i, item := range list {
		if err := s.bind(join(key, strconv.Itoa(i)), "", item, field.Index(i)); err != nil {
			return err
		}
	}
	return nil
}

// bindBounds flattens [expect], so that a field may be named with or without quotes.
func (s *Scenario) bindBounds(key string, value any) error {
	if table, ok := value.(map[string]any); ok {
		for _, name := range slices.Sorted(maps.Keys(table)) {
			if err := s.bindBounds(join(key, name), table[name]); err != nil {
				return err
			}
		}
		return nil
	}
	text, _ := value.(string)
	if _, err := ParseBound(text); err != nil {
		return s.Errorf(key, "%v", err)
	}
	s.Expect[strings.TrimPrefix(key, "expect.")] = text
	return nil
}
