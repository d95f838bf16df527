package gateway_test

import (
	"fmt"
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

func TestMovingHomesAreSharedAmongIdentities(t *testing.T) {
	c := newCluster(t)
	request := &kestrelv1.OpenSessionRequest{}
	for i := range 4096 {
		request.MovingHomes = append(request.MovingHomes, fmt.Sprint("nowhere", i))
	}
	greedy := c.api("r0-s1", tenant("greedy", "east/"))
	var opened []string
	for range 10 {
		if response, err := greedy.OpenSession(c.ctx, request); err == nil {
			opened = append(opened, response.Session)
		} else {
			require.Equal(t, codes.ResourceExhausted, status.Code(err))
		}
	}
	require.Len(t, opened, 2)
	_, err := c.api("r0-s1", tenant("other", "east/")).OpenSession(c.ctx, request)
	require.NoError(t, err)

	for _, session := range opened {
		_, err = greedy.OpenSession(c.ctx, &kestrelv1.OpenSessionRequest{Session: session})
		require.NoError(t, err)
	}
	_, err = greedy.OpenSession(c.ctx, request)
	require.NoError(t, err, "homes that are no longer named are given back")
}
