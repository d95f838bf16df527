package packaging

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheReadmesControllerIsPartOfAnExample(t *testing.T) {
	excerpt := regexp.MustCompile("(?s)```go\n(.+?)```").FindStringSubmatch(read(t, "../README.md"))
	require.NotNil(t, excerpt)
	rest := read(t, "../examples/counter/main.go")
	for line := range strings.Lines(excerpt[1]) {
		var found bool
		_, rest, found = strings.Cut(rest, strings.TrimSpace(line))
		require.True(t, found, "the example lacks this line, or has it earlier: %s", line)
	}
}
