package yamlfile

import (
	"encoding"
	"fmt"
	"log/slog"
	"reflect"
	"regexp"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

var leadingZero = regexp.MustCompile(`^[-+]?0[0-9_]`)

// checkValues refuses what the decoder takes for another value than the author wrote. It cuts off fractions, reads a
// leading zero as octal, and passes over a setting that a template has left blank.
func checkValues(data []byte, into any) error {
	var document yaml.Node
	if err := yaml.Unmarshal(data, &document); err != nil {
		return err
	}
	check := valueCheck{followed: map[alias]bool{}}
	if check.walk(&document, setting{into: reflect.TypeOf(into)}); len(check.mistakes) > 0 {
		return reword(check.mistakes)
	}
	return nil
}

type valueCheck struct {
	mistakes []string
	// followed keeps an alias that contains itself, or that is used many times over, from being walked for ever.
	followed map[alias]bool
}

type alias struct {
	target *yaml.Node
	into   reflect.Type
}

// setting is where a value goes. An optional one has a default, which an empty text would silently choose.
type setting struct {
	name     string
	into     reflect.Type
	optional bool
}

func (c *valueCheck) walk(node *yaml.Node, s setting) {
	for s.into.Kind() == reflect.Pointer {
		s.into = s.into.Elem()
	}
	switch {
	case s.into == reflect.TypeFor[yaml.Node]():
		// The caller reads this part itself.
	case node.Kind == yaml.AliasNode:
		if use := (alias{node.Alias, s.into}); !c.followed[use] {
			c.followed[use] = true
			c.walk(node.Alias, s)
		}
	case node.Kind == yaml.MappingNode:
		for i := 0; i+1 < len(node.Content); i += 2 {
			if part := s.part(node.Content[i]); part.into != nil {
				c.walk(node.Content[i+1], part)
			}
		}
	case node.Kind == yaml.ScalarNode:
		if mistake := s.misread(node); mistake != "" {
			c.mistakes = append(c.mistakes, fmt.Sprintf("line %d: %s", node.Line, mistake))
		}
	default:
		if node.Kind == yaml.SequenceNode && s.into.Kind() == reflect.Slice {
			s.into = s.into.Elem()
		}
		for _, item := range node.Content {
			c.walk(item, s)
		}
	}
}

// misread says what is wrong with a single value, if anything.
func (s setting) misread(node *yaml.Node) string {
	zero, kind := reflect.Zero(s.into), s.into.Kind()
	whole := s.into.PkgPath() == "" && (zero.CanInt() || zero.CanUint())
	blank := node.ShortTag() == "!!null" || s.optional && strings.TrimSpace(node.Value) == ""
	switch {
	case kind == reflect.Struct, kind == reflect.Map, kind == reflect.Slice:
		// A section may have nothing left but comments.
		return ""
	case whole && leadingZero.MatchString(node.Value):
		return fmt.Sprintf("the value `%s` should have no leading zero", node.Value)
	case whole && node.ShortTag() == "!!float", blank && s.into == reflect.TypeFor[time.Duration]():
		return fmt.Sprintf("the value `%s` should be %s", node.Value, describe(s.into.String()))
	case blank:
		return s.name + " is blank: give it a value, or remove it"
	}
	parser, parses := reflect.New(s.into).Interface().(encoding.TextUnmarshaler)
	if !parses {
		return ""
	}
	switch err := parser.UnmarshalText([]byte(node.Value)); {
	case err == nil:
		return ""
	case s.into == reflect.TypeFor[slog.Level]():
		return fmt.Sprintf("%s is %q, and should be %s", s.name, node.Value, describe(s.into.String()))
	default:
		return fmt.Sprintf("%s: %v", s.name, err)
	}
}

// part is the setting under a key. It has no type if there is none.
func (s setting) part(key *yaml.Node) setting {
	switch {
	case key.ShortTag() == "!!merge":
		return s
	case s.into.Kind() == reflect.Map:
		return setting{name: key.Value, into: s.into.Elem()}
	case s.into.Kind() == reflect.Struct:
		for field := range s.into.Fields() {
			if name, flags, _ := strings.Cut(field.Tag.Get("yaml"), ","); name != "" && name == key.Value {
				return setting{name, field.Type, strings.Contains(flags, "omitempty")}
			}
		}
	}
	return setting{}
}
