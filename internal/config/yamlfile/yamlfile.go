// Package yamlfile reads and writes the YAML files that operators edit. Unknown settings are errors.
package yamlfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// MaxBytes bounds a file. A topology of 3,000 sites takes under a tenth of it.
const MaxBytes = 8 << 20

// maxErrors bounds a report, since one mistake can repeat on every site.
const maxErrors = 5

// The decoder names Go types in its errors, which mean nothing to the file's author.
var (
	unknownField = regexp.MustCompile(`field (.*) not found in type \S+`)
	wrongType    = regexp.MustCompile(`cannot unmarshal !!(\w+)(.*) into (\S+)`)
)

// ErrEmpty says that a file has nothing but comments and blank lines.
var ErrEmpty = errors.New("the file is empty")

// Read returns the contents of a file of at most MaxBytes.
func Read(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, MaxBytes+1))
	if err == nil && len(data) > MaxBytes {
		return nil, fmt.Errorf("%s is larger than %d MiB", path, MaxBytes>>20)
	}
	return data, err
}

// Decode fills into from the one document in data.
func Decode(data []byte, into any) error {
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	decoder.KnownFields(true)
	err := decoder.Decode(into)
	if errors.Is(err, io.EOF) {
		return ErrEmpty
	}
	if mistakes, ok := errors.AsType[*yaml.TypeError](err); ok {
		return reword(mistakes.Errors)
	}
	if err != nil && !strings.HasPrefix(err.Error(), "yaml:") {
		// A value's own type has refused it, and knows neither its line nor its setting.
		return cmp.Or(checkValues(data, into), err)
	}
	for err == nil {
		var extra any
		if err = decoder.Decode(&extra); extra != nil {
			return errors.New("the file has more than one YAML document")
		}
	}
	if !errors.Is(err, io.EOF) {
		return fmt.Errorf("%w (common causes: a tab, a non-breaking space, wrong indentation or a missing colon)", err)
	}
	return checkValues(data, into)
}

func reword(mistakes []string) error {
	text := strings.Join(mistakes[:min(len(mistakes), maxErrors)], "\n")
	text = unknownField.ReplaceAllString(text, `unknown setting "$1"`)
	text = wrongType.ReplaceAllStringFunc(text, func(mistake string) string {
		parts := wrongType.FindStringSubmatch(mistake)
		advice := "the value" + parts[2] + " should be " + describe(parts[3])
		if parts[1] == "str" && needsQuotes(strings.Trim(parts[2], " `")) {
			advice += ", without quotes"
		}
		return advice
	})
	return errors.New(text)
}

// needsQuotes reports whether only quotes can have made text of a value.
func needsQuotes(text string) bool {
	plain := yaml.Node{Kind: yaml.ScalarNode, Value: text}
	return slices.Contains([]string{"!!int", "!!float", "!!bool"}, plain.ShortTag())
}

func describe(goType string) string {
	switch {
	case goType == "time.Duration":
		return "a duration with a unit, such as 80ms"
	case goType == "slog.Level":
		return "debug, info, warn or error"
	case goType == "int":
		return "a whole number"
	case strings.HasPrefix(goType, "uint"):
		return "a whole number of 0 or more"
	case goType == "float64":
		return "a number"
	case goType == "bool":
		return "true or false"
	case goType == "string":
		return "text"
	case strings.HasPrefix(goType, "[]"):
		return "a list"
	}
	return "a mapping of names to values"
}

// Encode writes a value as one document.
func Encode(value any) ([]byte, error) {
	var out bytes.Buffer
	encoder := yaml.NewEncoder(&out)
	encoder.SetIndent(2)
	if err := errors.Join(encoder.Encode(value), encoder.Close()); err != nil {
		return nil, err
	}
	return out.Bytes(), nil
}
