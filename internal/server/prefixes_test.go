package server_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/client"
	"example.com/kestrel/internal/lab/launch"
	"example.com/kestrel/internal/lab/launch/launchtest"
	"example.com/kestrel/internal/net/pki"
	"example.com/kestrel/internal/shared/limits"
)

// connect dials with a new certificate of one controller.
func (s secured) connect(prefix string) (api kestrelv1.OwnershipClient, serial string) {
	dir, config := s.issue("controller/billing", "--prefix", prefix)
	conn, err := grpc.NewClient(s.Sites[0].Addr, grpc.WithTransportCredentials(credentials.NewTLS(config)))
	require.NoError(s, err)
	s.Cleanup(func() { conn.Close() })
	certs, err := pki.ReadCertificates(pki.FilesIn(dir).Cert)
	require.NoError(s, err)
	return kestrelv1.NewOwnershipClient(conn), pki.Serial(certs[0])
}

func TestAnOlderConnectionCountsOnlyOnceTheNewerCertificateIsRevoked(t *testing.T) {
	t.Parallel()
	s := secured{t, launchtest.Start(t, launch.Spec{Sites: []int{1}, ClientTLS: true})}
	older, _ := s.connect("r0-s0/a/")
	newer, serial := s.connect("r0-s0/")
	opened, err := older.OpenSession(t.Context(), &kestrelv1.OpenSessionRequest{TtlMs: uint32(limits.MaximumTTL.Milliseconds())})
	require.NoError(t, err)
	_, err = newer.Acquire(t.Context(), &kestrelv1.AcquireRequest{Session: opened.Session, Key: "r0-s0/b/x"})
	require.NoError(t, err)

	events, err := older.Events(t.Context(), &kestrelv1.EventsRequest{Session: opened.Session})
	require.NoError(t, err)
	recalled := make(chan struct{})
	go func() {
		for response, err := events.Recv(); err == nil; response, err = events.Recv() {
			for _, event := range response.Events {
				if event.GetGrant().GetRecalled() {
					close(recalled)
					return
				}
			}
		}
	}()
	sequence := uint64(0)
	recalledWithin := func(renewals int) bool {
		for range renewals {
			sequence++
			_, err := older.Renew(t.Context(), &kestrelv1.RenewRequest{Session: opened.Session, Sequence: sequence})
			require.NoError(t, err)
			select {
			case <-recalled:
				return true
			case <-time.After(limits.RenewalPeriod):
			}
		}
		return false
	}
	require.False(t, recalledWithin(10))
	s.cert("revoke", serial)
	require.True(t, recalledWithin(int(patience/limits.RenewalPeriod)))
}

func TestASpacesPrefixOpensNoOtherSpace(t *testing.T) {
	t.Parallel()
	s := secured{t, launchtest.Start(t, launch.Spec{Sites: []int{1}, ClientTLS: true})}
	operator, err := client.Dial([]string{s.Sites[0].Addr}, client.WithTLS(s.TLS))
	require.NoError(t, err)
	defer operator.Close()
	session, err := operator.Open(t.Context(), client.Controller{Name: "writer"})
	require.NoError(t, err)
	ours, theirs := client.Space("users").Key("1"), client.Space("users.eu").Key("1")
	for space, key := range map[string]string{"users": ours, "users.eu": theirs} {
		out, err := s.as(s.Files.Operator(), "admin", "add-space", space)
		require.NoError(t, err, out)
		_, err = session.Acquire(t.Context(), key)
		require.NoError(t, err)
	}
	space, _ := s.issue("controller/space", "--prefix", "users.")
	for _, identity := range []string{space, s.Files.Operator()} {
		out, err := s.as(identity, "list", "users.")
		require.NoError(t, err, out)
		require.Contains(t, out, ours)
		require.NotContains(t, out, theirs)
	}
	theirHome, _, _ := strings.Cut(theirs, "/")
	for _, command := range [][]string{{"get", theirs}, {"hold", theirs}, {"list", "users.eu."}, {"list", theirHome + "/"}, {"watch", theirHome + "/"}} {
		out, err := s.as(space, command...)
		require.Error(t, err, command)
		require.Contains(t, out, "may not", command)
	}
	home, _ := s.issue("controller/home", "--prefix", "users")
	out, err := s.as(home, "list", "users")
	require.NoError(t, err, out)
	require.NotContains(t, out, "users.")
}

func TestALeaseThatIsKeptOutsideANarrowedCertificatePassesOn(t *testing.T) {
	t.Parallel()
	s := secured{t, launchtest.Start(t, launch.Spec{Sites: []int{1}, ClientTLS: true})}
	wide, _ := s.connect("r0-s0/")
	narrow, _ := s.connect("r0-s0/a/")
	opened, err := wide.OpenSession(t.Context(), &kestrelv1.OpenSessionRequest{TtlMs: uint32(limits.MaximumTTL.Milliseconds())})
	require.NoError(t, err)
	const inside, outside = "r0-s0/a/x", "r0-s0/b/x"
	for _, key := range []string{inside, outside} {
		_, err = wide.Acquire(t.Context(), &kestrelv1.AcquireRequest{Session: opened.Session, Key: key})
		require.NoError(t, err)
	}
	operator, err := client.Dial([]string{s.Sites[0].Addr}, client.WithTLS(s.TLS))
	require.NoError(t, err)
	defer operator.Close()
	rival, err := operator.Open(t.Context(), client.Controller{Name: "rival"})
	require.NoError(t, err)

	// The session goes on renewing, and ignores the recall.
	renewal := &kestrelv1.RenewRequest{Session: opened.Session}
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		renewal.Sequence++
		_, err := narrow.Renew(t.Context(), renewal)
		require.NoError(c, err)
		_, err = rival.TryAcquire(t.Context(), outside)
		require.NoError(c, err)
	}, 2*patience, limits.RenewalPeriod)
	_, err = rival.TryAcquire(t.Context(), inside)
	require.ErrorIs(t, err, client.ErrHeld)
}
