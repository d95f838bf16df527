package drill

import (
	"flag"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/lab/virtual/virtualtest"
)

var tryAll = flag.Bool("twins.try", false, "play drills that have no twin too. Name them with -run: a flood on unlimited processors takes gigabytes")

// twins are the drills that also run on virtual time.
var twins = []string{"region-cut"}

func TestTwins(t *testing.T) {
	for _, scenario := range Scenarios() {
		if !*tryAll && !slices.Contains(twins, scenario.Name) {
			continue
		}
		t.Run(scenario.Name, func(t *testing.T) {
			t.Parallel()
			virtualtest.Test(t, func(t *testing.T) {
				requirePassed(t, playVirtually(t, scenario, testOptions(t, scenario)))
			})
		})
	}
}

// playVirtually is Run for the body of a virtualtest.Test.
func playVirtually(t *testing.T, scenario Scenario, o Options) *Result {
	result, err := runOn(t.Context(), &virtualFleet{}, scenario, o)
	require.NoError(t, err)
	return result
}
