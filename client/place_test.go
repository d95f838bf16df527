package client

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/lab/bubble"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/sleep"
)

// hostsIn makes hosts whose home's name says how it answers.
func hostsIn(home string, count int) (hosts []Host) {
	for i := range count {
		host, _ := NewHost(fmt.Sprint(home, i), nil, map[string]string{"reserve_in": home})
		hosts = append(hosts, host)
	}
	return hosts
}

func reserveByHome(ctx context.Context, host Host) (*Lease, error) {
	home, _ := host.Label("reserve_in")
	if !sleep.For(ctx, cmp.Or(map[string]time.Duration{"dead": time.Hour, "slow": 10 * time.Second, "far": 6 * time.Second, "remote": 6 * time.Second, "distant": 6 * time.Second, "yonder": 6 * time.Second}[home], 50*time.Millisecond)) {
		return nil, cmp.Or(map[string]error{"dead": ErrUnknown}[home], ErrRefused)
	}
	for _, prefix := range []string{"mixed/reserved/gpu-", "closed/"} {
		if strings.HasPrefix(home+"/reserved/"+host.ID, prefix) {
			return nil, failureError(&kestrelv1.Failure{OverQuota: true, RefusedPrefix: prefix})
		}
	}
	if err := map[string]error{"full": ErrHeld, "quota": ErrOverQuota, "unknown": ErrInvalid}[home]; err != nil {
		return nil, err
	}
	return &Lease{}, nil
}

func TestPlacingGetsPastTheBestHostsAndSaysFullOnlyIfItKnows(t *testing.T) {
	free := hostsIn("free", 200)
	mixed := hostsIn("mixed", 5001)
	for i := range 5000 {
		mixed[i].ID = fmt.Sprint("gpu-", i)
	}
	for name, fleet := range map[string]struct {
		// hosts come best first. Searches give the full ones until lag has passed.
		hosts      []Host
		lag        time.Duration
		incomplete bool
		want       error
	}{
		"the best are full":        {hosts: append(hostsIn("full", 150), free...), lag: time.Hour},
		"the best are over quota":  {hosts: append(hostsIn("quota", 5000), free...)},
		"a quota spares one host":  {hosts: mixed},
		"a quota spares none":      {hosts: mixed[:5000], want: ErrOverQuota},
		"a quota has the home":     {hosts: hostsIn("closed", 5000), want: ErrOverQuota},
		"the best have no home":    {hosts: append(hostsIn("unknown", 5000), free...)},
		"the best home is dead":    {hosts: append(hostsIn("dead", 100), free...)},
		"the only home is slow":    {hosts: hostsIn("slow", 3)},
		"every home is slow":       {hosts: slices.Concat(hostsIn("far", 1), hostsIn("remote", 1), hostsIn("distant", 1), hostsIn("yonder", 1))},
		"the only home refuses":    {hosts: hostsIn("quota", 3), want: ErrOverQuota},
		"all are full":             {hosts: hostsIn("full", 3), lag: 3 * time.Second, want: ErrHeld},
		"some have yet to be seen": {hosts: hostsIn("full", 5000), lag: time.Hour, want: ErrRefused},
		"answers are incomplete":   {incomplete: true, want: ErrRefused},
	} {
		bubble.Test(t, func(t *testing.T) {
			began := time.Now()
			search := func(_ context.Context, q Query) (*Answer, error) {
				hosts := slices.DeleteFunc(slices.Clone(fleet.hosts), func(host Host) bool {
					home, _ := host.Label("reserve_in")
					return strings.Contains(q.Where, home) || home == "full" && time.Since(began) > fleet.lag
				})
				hosts = hosts[:min(len(hosts), q.AmongBest)]
				rand.Shuffle(len(hosts), reflect.Swapper(hosts))
				return &Answer{Hosts: hosts[:min(len(hosts), q.Limit)], Incomplete: fleet.incomplete, Missing: []Gap{{}}}, nil
			}
			q, err := Query{OrderBy: "cpu"}.withRoom(map[string]int64{"cores": 1})
			require.NoError(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), limits.RequestTimeout)
			defer cancel()
			_, _, err = newPlacing(q, search, reserveByHome).run(ctx)
			require.ErrorIs(t, err, fleet.want, name)
		})
	}
}

func TestPlacingWithLittleTimeTriesOtherHomesBesideASilentOne(t *testing.T) {
	for homes, want := range map[string]struct {
		timeout time.Duration
		host    string
		err     error
	}{
		"dead free":                   {timeout: time.Second, host: "free0"},
		"dead far remote yonder free": {timeout: 4 * time.Second, host: "free0"},
		"far dead":                    {timeout: 7 * time.Second, host: "far0"},
		"far quota":                   {timeout: 7 * time.Second, host: "far0"},
		"far full":                    {timeout: 7 * time.Second, host: "far0"},
		"dead full":                   {timeout: 7 * time.Second, err: ErrUnknown},
	} {
		bubble.Test(t, func(t *testing.T) {
			search := func(ctx context.Context, q Query) (*Answer, error) {
				answer := &Answer{}
				for home := range strings.FieldsSeq(homes) {
					if !strings.Contains(q.Where, home) {
						answer.Hosts = append(answer.Hosts, hostsIn(home, 1)...)
					}
				}
				return answer, ctx.Err()
			}
			ctx, cancel := context.WithTimeout(t.Context(), want.timeout)
			defer cancel()
			host, _, err := newPlacing(Query{Limit: placeTries}, search, reserveByHome).run(ctx)
			require.ErrorIs(t, err, want.err, homes)
			require.Equal(t, want.host, host.ID, homes)
		})
	}
}

func TestOnlyOneAttemptOfAPlacementIsDisclosed(t *testing.T) {
	lost := &Lease{}
	disclose := firstOnly(func(lease *Lease) error { return map[*Lease]error{lost: ErrLost}[lease] })
	require.ErrorIs(t, disclose(lost), ErrLost)
	require.NoError(t, disclose(&Lease{}))
	require.ErrorIs(t, disclose(&Lease{}), ErrRefused)
}
