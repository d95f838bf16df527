package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

func TestARecoveryNeedsWitnessesOfAnUnbrokenSilence(t *testing.T) {
	judges, quiet := []string{"a", "b", "c"}, &wire.Echo{Heard: []string{"survivor"}}
	for name, test := range map[string]struct {
		seconds int
		echo    func(witness string, second int) *wire.Echo
		refusal string
	}{
		"gone":       {13, func(string, int) *wire.Echo { return quiet }, ""},
		"restarting": {11, func(string, int) *wire.Echo { return quiet }, "must watch"},
		"only the asked node is cut off": {60, func(witness string, _ int) *wire.Echo {
			return map[string]*wire.Echo{"self": quiet, "a": quiet, "b": quiet, "c": quiet, "parent": {Heard: []string{"lost"}}}[witness]
		}, "parent heard lost"},
		"led by a site that nobody named": {60, func(string, int) *wire.Echo {
			return &wire.Echo{Status: &wire.ReplicaStatus{Leading: true, Leader: "new"}}
		}, "led by new"},
		"most of the root does not answer": {60, func(witness string, _ int) *wire.Echo {
			return map[string]*wire.Echo{"self": quiet, "a": quiet, "parent": quiet}[witness]
		}, "must watch"},
		"back for a moment": {60, func(_ string, second int) *wire.Echo {
			return map[bool]*wire.Echo{false: quiet, true: {Heard: []string{"lost"}}}[second == 50]
		}, "heard lost"},
		"nobody looked for a while": {60, func(_ string, second int) *wire.Echo {
			return map[bool]*wire.Echo{true: quiet}[second < 45 || second > 52]
		}, "must watch"},
	} {
		now := time.Now()
		v := &vigil{silent: []string{"lost"}, until: now.Add(vigilFor), watches: map[string]*watch{"self": {}, "a": {}, "b": {}, "c": {}, "parent": {}}}
		for second := range test.seconds {
			for witness := range v.watches {
				v.note(witness, now, now.Add(time.Second), test.echo(witness, second))
			}
			now = now.Add(time.Second)
		}
		if err := v.verdict(now, group.Cell(1, 1), judges); test.refusal == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, test.refusal, name)
		}
	}
}
