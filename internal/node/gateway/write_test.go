package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/net/auth"
)

func TestOnOperateAWriteFollowsARefusedOneOnlyIfItsCallerSaysSo(t *testing.T) {
	const applied, refused, unknown = kestrelv1.Failure_Reason(-1), kestrelv1.Failure_REFUSED, kestrelv1.Failure_UNKNOWN
	type attempt struct {
		id, after uint64
		want      kestrelv1.Failure_Reason
	}
	c := newCluster(t)
	api := c.api("r0-s1", auth.Anyone)
	for name, attempts := range map[string][]attempt{
		"unnumbered":  {{0, 1, refused}},
		"repeated":    {{1, 1, unknown}, {1, 1, refused}},
		"freed":       {{1, 1, unknown}, {1, 0, applied}, {1, 1, applied}},
		"freed-later": {{1, 1, unknown}, {1, 1, refused}, {1, 0, applied}},
		"independent": {{1, 1, applied}},
	} {
		session, key := c.session(api, name), "east/"+name
		acquired, err := api.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: session, Key: key})
		require.NoError(t, err)
		stream, err := api.Operate(c.ctx)
		require.NoError(t, err)
		send := func(batch *kestrelv1.BatchRequest, m *kestrelv1.Mutation) kestrelv1.Failure_Reason {
			m.Key, m.Fence, batch.Mutations = key, acquired.Grant.Fence, []*kestrelv1.Mutation{m}
			require.NoError(t, stream.Send(&kestrelv1.OperateRequest{
				Session: session, IndependentWrites: name == "independent" && m.Sequence == 1,
				Operations: []*kestrelv1.Operation{{Kind: &kestrelv1.Operation_Batch{Batch: batch}}},
			}))
			response, err := stream.Recv()
			require.NoError(t, err)
			if failure := response.Results[0].Failure; failure != nil {
				return failure.Reason
			}
			return applied
		}
		require.Equal(t, kestrelv1.Failure_VERSION_MISMATCH, send(&kestrelv1.BatchRequest{}, &kestrelv1.Mutation{Sequence: 1, ExpectedVersion: new(uint64(7))}))
		for i, a := range attempts {
			got := send(&kestrelv1.BatchRequest{RequestId: a.id, Retry: i > 0}, &kestrelv1.Mutation{Sequence: 2, After: a.after, Value: []byte("second")})
			require.Equal(t, a.want, got, "%s, attempt %d", name, i)
			read, err := api.Get(c.ctx, &kestrelv1.GetRequest{Key: key})
			require.NoError(t, err)
			require.Equal(t, got == applied, read.Record.Version == 1, "%s, attempt %d", name, i)
		}
	}
}

// A known issue. Nothing uses up the second write's sequence, so each later one waits for the one before, and is refused.
func TestWritesBehindOneThatIsNotRetriedAreStillRefusedInTurn(t *testing.T) {
	c := newCluster(t)
	api := c.api("r0-s1", auth.Anyone)
	session := c.session(api, "old")
	acquired, err := api.Acquire(c.ctx, &kestrelv1.AcquireRequest{Session: session, Key: "east/a"})
	require.NoError(t, err)
	stream, err := api.Operate(c.ctx)
	require.NoError(t, err)
	for i, want := range []kestrelv1.Failure_Reason{kestrelv1.Failure_VERSION_MISMATCH, kestrelv1.Failure_UNKNOWN, kestrelv1.Failure_REFUSED, kestrelv1.Failure_REFUSED} {
		m := &kestrelv1.Mutation{Key: "east/a", Fence: acquired.Grant.Fence, Sequence: uint64(i + 1), After: uint64(i)}
		if i == 0 {
			m.ExpectedVersion = new(uint64(7))
		}
		batch := &kestrelv1.BatchRequest{RequestId: m.Sequence, Mutations: []*kestrelv1.Mutation{m}}
		require.NoError(t, stream.Send(&kestrelv1.OperateRequest{Session: session, Operations: []*kestrelv1.Operation{{Kind: &kestrelv1.Operation_Batch{Batch: batch}}}}))
		response, err := stream.Recv()
		require.NoError(t, err)
		require.Equal(t, want, response.Results[0].Failure.GetReason(), "write %d", i+1)
		if want == kestrelv1.Failure_REFUSED {
			require.Contains(t, response.Results[0].Failure.String(), "must come first")
		}
	}
}
