package scenario

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
)

// A Source is a scenario as its user gave it.
type Source struct {
	Path string
	Text string
	// Set holds overrides such as "network.nodes=500" or "attack.0.share=0.3".
	Set []string
}

// Read reads the scenario at path and applies the overrides.
func Read(path string, set ...string) (*Scenario, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("cannot read the scenario: %w", err)
	}
	return Parse(Source{Path: path, Text: string(text), Set: set})
}

// Parse checks a scenario. Its errors name the key and the line.
func Parse(src Source) (*Scenario, error) {
	tree := map[string]any{}
	if err := toml.Unmarshal([]byte(src.Text), &tree); err != nil {
		if syntax, ok := errors.AsType[*toml.DecodeError](err); ok {
			line, _ := syntax.Position()
			return nil, fmt.Errorf("%s:%d: %w\n%s", src.Path, line, err, syntax.String())
		}
		return nil, fmt.Errorf("%s: %w", src.Path, err)
	}
	s := &Scenario{Source: src, places: placesOf(src)}
	s.Name = strings.TrimSuffix(filepath.Base(src.Path), ".toml")
	for _, set := range src.Set {
		if err := s.override(tree, set); err != nil {
			return nil, fmt.Errorf("--set %s: %w", set, err)
		}
	}
	if err := s.bind("", "", tree, reflect.ValueOf(s).Elem()); err != nil {
		return nil, err
	}
	if !s.given("setup") {
		// Slow enough for a machine that runs hundreds of real nodes.
		s.Setup = time.Minute + time.Duration(s.Records.PerNode*float64(6*time.Second))
	}
	s.applyScale()
	if err := s.validate(); err != nil {
		return nil, err
	}
	return s, nil
}

// Errorf returns an error that names a key, such as "event.2.do", and the line
// it stands on. For a key that was left out it names the line of its table.
func (s *Scenario) Errorf(key, format string, args ...any) error {
	near := key
	for !s.given(near) && near != "" {
		near = near[:max(0, strings.LastIndexByte(near, '.'))]
	}
	place, ok := s.places[near]
	if !ok {
		place = s.Source.Path
	}
	return fmt.Errorf("%s: %s: %s", place, key, fmt.Sprintf(format, args...))
}

func (s *Scenario) given(key string) bool {
	_, ok := s.places[key]
	return ok
}

// override applies one key=value to the parsed file. A value that is not TOML
// is taken as a string, which spares the shell's quotes around 10m or kill.
func (s *Scenario) override(tree map[string]any, set string) error {
	key, text, ok := strings.Cut(set, "=")
	if !ok {
		return errors.New("write it as key=value, such as network.nodes=500")
	}
	var parsed struct{ V any }
	if toml.Unmarshal([]byte("V = "+text), &parsed) != nil {
		parsed.V = text
	}
	s.places[key] = "--set " + set

	table, name := tree, key
	if head, rest, ok := strings.Cut(key, "."); ok {
		var err error
		if table, name, err = subtable(tree, head, rest); err != nil {
			return err
		}
	}
	table[name] = parsed.V
	return nil
}

// subtable finds or makes the table that the key head.rest lies in. An index
// one past the last attack, event or phase adds another.
func subtable(tree map[string]any, head, rest string) (table map[string]any, name string, err error) {
	if head != "attack" && head != "event" && head != "phase" {
		if table, _ = tree[head].(map[string]any); table == nil {
			table = map[string]any{}
			tree[head] = table
		}
		return table, rest, nil
	}
	list, _ := tree[head].([]any)
	index, name, _ := strings.Cut(rest, ".")
	i, err := strconv.Atoi(index)
	if err != nil || i < 0 || i > len(list) {
		return nil, "", fmt.Errorf("say which %s, counting from 0, as in %s.0.share; the file has %d", head, head, len(list))
	}
	if i == len(list) {
		list = append(list, map[string]any{})
		tree[head] = list
	}
	if table, _ = list[i].(map[string]any); table == nil {
		return nil, "", fmt.Errorf("%s.%d is not a table", head, i)
	}
	return table, name, nil
}

// placesOf maps each key of a well-formed file to "path:line".
func placesOf(src Source) map[string]string {
	var parser unstable.Parser
	places, lengths := map[string]string{}, map[string]int{}

	var note func(table string, node *unstable.Node) string
	var descend func(key string, value *unstable.Node)
	note = func(key string, node *unstable.Node) string {
		var place string
		for parts := node.Key(); parts.Next(); {
			key = join(key, string(parts.Node().Data))
			place = fmt.Sprintf("%s:%d", src.Path, parser.Shape(parts.Node().Raw).Start.Line)
			if places[key] == "" {
				places[key] = place
			}
		}
		switch node.Kind {
		case unstable.ArrayTable:
			lengths[key]++
			key = join(key, strconv.Itoa(lengths[key]-1))
			places[key] = place
		case unstable.KeyValue:
			descend(key, node.Value())
		}
		return key
	}
	descend = func(key string, value *unstable.Node) {
		for i, children := 0, value.Children(); children.Next(); i++ {
			if value.Kind == unstable.InlineTable {
				note(key, children.Node())
			} else {
				descend(join(key, strconv.Itoa(i)), children.Node())
			}
		}
	}

	table := ""
	for parser.Reset([]byte(src.Text)); parser.NextExpression(); {
		if node := parser.Expression(); node.Kind == unstable.KeyValue {
			note(table, node)
		} else {
			table = note("", node)
		}
	}
	return places
}

func join(table, key string) string {
	if table == "" {
		return key
	}
	return table + "." + key
}
