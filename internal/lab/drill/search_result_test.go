package drill

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/lab/check"
	"example.com/kestrel/internal/lab/searchcheck"
)

func TestEveryFormOfAResultKeepsTheKindsOfItsViolations(t *testing.T) {
	var shares []*Share
	rules := []searchcheck.Rule{searchcheck.Hidden, searchcheck.Stale}
	for _, rule := range rules {
		shares = append(shares, &Share{Summary: check.Check(check.Run{}, nil), Search: &searchcheck.Summary{
			Violations: map[searchcheck.Rule]int64{rule: 50}, Examples: map[searchcheck.Rule][]string{rule: {"h1"}},
		}})
	}
	result := &Result{}
	mergeShares(check.Run{}, shares, result)
	encoded, err := json.Marshal(result)
	require.NoError(t, err)
	for _, rule := range rules {
		for _, form := range []string{result.Verdict(), fmt.Sprint(result.Rows()), string(encoded)} {
			require.Contains(t, form, string(rule))
		}
	}
}
