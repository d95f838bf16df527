package wire_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	_ "example.com/kestrel/api/kestrelv1"
	_ "example.com/kestrel/internal/wire"
	_ "example.com/kestrel/internal/wire/hostwire"
	_ "example.com/kestrel/internal/wire/searchwire"
)

var newFixture = flag.String("new-fixture", "", "first write the schema of this `release`")

// A release's nodes, clients and disks outlive it. So each of its fields keeps its number and type, or is reserved.
func TestReleasedFieldsKeepTheirMeaning(t *testing.T) {
	if *newFixture != "" {
		require.NoError(t, os.WriteFile("testdata/schema-"+*newFixture+".txt", []byte(strings.Join(schema(), "\n")+"\n"), 0o600))
	}
	files, _ := filepath.Glob("testdata/schema-*.txt")
	require.NotEmpty(t, files)
	for _, file := range files {
		released, err := os.ReadFile(file)
		require.NoError(t, err)
		require.Empty(t, broken(string(released)), file)
	}
}

func TestAChangedOrDroppedFieldIsNoticed(t *testing.T) {
	kept := schema()[0]
	owner, _, _ := strings.Cut(kept, " ")
	require.Empty(t, broken(kept))
	require.Len(t, broken(kept+"x\n"+owner+" 9999 optional bool"), 2)
}

// broken lists the lines of a schema that no longer hold. A type that is gone breaks only the fields that had it.
func broken(released string) (lines []string) {
	current := schema()
	for line := range strings.Lines(released) {
		line = strings.TrimSpace(line)
		if _, kept := slices.BinarySearch(current, line); !kept && !retired(line) {
			lines = append(lines, line)
		}
	}
	return lines
}

func retired(line string) bool {
	var name protoreflect.FullName
	var number int32
	if _, err := fmt.Sscan(line, &name, &number); err != nil {
		return false
	}
	owner, _ := protoregistry.GlobalFiles.FindDescriptorByName(name)
	switch owner := owner.(type) {
	case protoreflect.MessageDescriptor:
		return owner.ReservedRanges().Has(protoreflect.FieldNumber(number))
	case protoreflect.EnumDescriptor:
		return owner.ReservedRanges().Has(protoreflect.EnumNumber(number))
	}
	return true
}

// schema has a line for each field and each value of an enum, in order.
func schema() (lines []string) {
	for file := range protoregistry.GlobalFiles.RangeFiles {
		if strings.HasPrefix(string(file.Package()), "kestrel") {
			lines = append(lines, describe(file)...)
		}
	}
	slices.Sort(lines)
	return lines
}

type scope interface {
	Enums() protoreflect.EnumDescriptors
	Messages() protoreflect.MessageDescriptors
}

func describe(s scope) (lines []string) {
	for i := range s.Enums().Len() {
		enum := s.Enums().Get(i)
		for j := range enum.Values().Len() {
			value := enum.Values().Get(j)
			lines = append(lines, fmt.Sprintf("%s %d %s", enum.FullName(), value.Number(), value.Name()))
		}
	}
	for i := range s.Messages().Len() {
		message := s.Messages().Get(i)
		for j := range message.Fields().Len() {
			field := message.Fields().Get(j)
			lines = append(lines, fmt.Sprintf("%s %d %s %s", message.FullName(), field.Number(), field.Cardinality(), typeOf(field)))
		}
		lines = append(lines, describe(message)...)
	}
	return lines
}

func typeOf(field protoreflect.FieldDescriptor) string {
	switch {
	case field.Message() != nil:
		return string(field.Message().FullName())
	case field.Enum() != nil:
		return string(field.Enum().FullName())
	}
	return field.Kind().String()
}
