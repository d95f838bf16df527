package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
)

func TestAMadeUpTokenReleasesNothingOutsideThePrefixes(t *testing.T) {
	c := newCluster(t)
	lease := c.open(c.addrFor("r0-s1", tenant("billing", "east/")), client.Controller{Name: "owner"}).hold("east/ledger", "value")
	release := &kestrelv1.ReleaseRequest{Session: "a token that was never opened", Key: lease.Key(), Fence: uint64(lease.Fence())}
	_, err := c.api("r0-s1", tenant("billing", "far/")).Release(c.ctx, release)
	require.Equal(t, codes.FailedPrecondition, status.Code(err))
	_, err = lease.Put(c.ctx, []byte("still held"))
	require.NoError(t, err)
}
