package yamlfile

import (
	"fmt"
	"reflect"
	"regexp"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

var leadingZero = regexp.MustCompile(`^[-+]?0[0-9_]`)

// misreadNumbers lists what the decoder takes for another number than the author wrote: it cuts off
// fractions, reads a leading zero as octal, and takes a blank duration for zero.
func misreadNumbers(node *yaml.Node, into reflect.Type) (mistakes []string) {
	for into.Kind() == reflect.Pointer {
		into = into.Elem()
	}
	zero := reflect.Zero(into)
	switch whole := into.PkgPath() == "" && (zero.CanInt() || zero.CanUint()); {
	case into == reflect.TypeFor[yaml.Node]():
		// The decoder has left this part alone, so it has not refused an alias that contains itself.
	case node.Kind == yaml.AliasNode:
		return misreadNumbers(node.Alias, into)
	case node.Kind == yaml.MappingNode:
		for i := 0; i+1 < len(node.Content); i += 2 {
			if part := partType(into, node.Content[i]); part != nil {
				mistakes = append(mistakes, misreadNumbers(node.Content[i+1], part)...)
			}
		}
	case node.Kind != yaml.ScalarNode:
		if node.Kind == yaml.SequenceNode && into.Kind() == reflect.Slice {
			into = into.Elem()
		}
		for _, item := range node.Content {
			mistakes = append(mistakes, misreadNumbers(item, into)...)
		}
	case whole && leadingZero.MatchString(node.Value):
		return []string{fmt.Sprintf("line %d: the value `%s` should have no leading zero", node.Line, node.Value)}
	case whole && node.ShortTag() == "!!float", into == reflect.TypeFor[time.Duration]() && node.ShortTag() == "!!null":
		return []string{fmt.Sprintf("line %d: the value `%s` should be %s", node.Line, node.Value, describe(into.String()))}
	}
	return mistakes
}

// partType is the type of the value under a key, or nil.
func partType(whole reflect.Type, key *yaml.Node) reflect.Type {
	switch {
	case key.ShortTag() == "!!merge":
		return whole
	case whole.Kind() == reflect.Map:
		return whole.Elem()
	case whole.Kind() == reflect.Struct:
		for field := range whole.Fields() {
			if name, _, _ := strings.Cut(field.Tag.Get("yaml"), ","); name != "" && name == key.Value {
				return field.Type
			}
		}
	}
	return nil
}
