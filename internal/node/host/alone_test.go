package host

import (
	"errors"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/wire"
)

// onlyVoter is the core of a group of one, and all that its node knows of other sites.
type onlyVoter struct {
	core
	trust           wire.Trust
	listed, reached bool
	grown           error
}

func (*onlyVoter) Voters() ([]string, uint64)    { return []string{"nyc"}, 1 }
func (*onlyVoter) Quorum() int                   { return 1 }
func (v *onlyVoter) Status() *wire.ReplicaStatus { return &wire.ReplicaStatus{Trust: v.trust} }
func (v *onlyVoter) Listed() bool                { return v.listed }
func (v *onlyVoter) Reached() bool               { return v.reached }
func (v *onlyVoter) Grown() error                { return v.grown }

// rebooted returns its runner, once that has listened for long enough.
func (v *onlyVoter) rebooted(t *testing.T, dataDir string) *runner {
	h := &Host{
		Config:  Config{Site: "nyc", DataDir: dataDir, Outside: v, Mapped: func(group.ID) *wire.Quorum { return nil }},
		started: clock.Running().Add(-listensFor), barred: map[group.ID]time.Time{},
	}
	r := &runner{host: h, id: group.Root, core: v, log: slog.New(slog.DiscardHandler)}
	require.NoError(t, os.MkdirAll(h.replicaDir(r.id), 0o700))
	r.loadAlone()
	return r
}

func TestAnOnlyVoterFromAnEarlierReleaseWaitsForItsOtherSite(t *testing.T) {
	dir := t.TempDir()
	waits := func(v onlyVoter) bool { return v.rebooted(t, dir).mayBeReplaced() }
	require.True(t, waits(onlyVoter{listed: true}))
	require.False(t, waits(onlyVoter{listed: true, reached: true}))
	require.False(t, waits(onlyVoter{listed: true, trust: wire.Trust_VOUCHED}))
	require.False(t, waits(onlyVoter{}))
	for _, listed := range []bool{false, true} {
		(&onlyVoter{listed: listed}).rebooted(t, dir).reviewAlone(&wire.ReplicaStatus{Leading: true})
		require.Equal(t, !listed, waits(onlyVoter{listed: true}))
	}
}

func TestAnOnlyVoterStopsOnceItsClusterHasGrown(t *testing.T) {
	voter := &onlyVoter{grown: errors.New("another site has called")}
	r := voter.rebooted(t, t.TempDir())
	var failure error
	r.host.Failed = func(err error) { failure = err }
	r.reviewAlone(&wire.ReplicaStatus{Leading: true})
	require.True(t, r.stop)
	require.ErrorIs(t, failure, voter.grown)
}
