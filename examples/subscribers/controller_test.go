package main

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/kestrel/client"
	"example.com/kestrel/kestreltest"
)

const (
	alice = ID("123456789")
	// A busy test machine ends no session of this TTL by accident.
	ttl      = 3 * time.Second
	patience = 30 * time.Second
	// usedPerFlow is what a subscriber uses between each Install and Remove.
	usedPerFlow = 100
)

var profile = Profile{Chain: []Hop{{Service: "nat"}, {Service: "firewall", Rules: "deny 25"}, {Service: "shaper"}}}

// fleet is the equipment of all sites. It fails the test if a chain is incomplete or installed twice.
type fleet struct {
	*kestreltest.Cluster
	t *testing.T

	mu    sync.Mutex
	flows map[ID]*flow
	// installs lists who has installed chains, in order.
	installs []string
}

// site is one controller with its part of the equipment.
type site struct {
	*Controller
	fleet   *fleet
	machine *kestreltest.Machine
	owner   string
}

type flow struct {
	*site
	id      ID
	address netip.Addr
	host    string
}

func (s *site) Install(id ID, address netip.Addr, _ client.Fence, chain []Hop) Flow {
	f := s.fleet
	f.mu.Lock()
	defer f.mu.Unlock()
	host := chain[0].Host
	chain[0].Host, chain[0].Cores = "", 0
	assert.Equal(f.t, profile.Chain, chain)
	assert.Nil(f.t, f.flows[id], "%s installs a chain that is installed", s.owner)
	f.flows[id], f.installs = &flow{s, id, address, host}, append(f.installs, s.owner)
	return f.flows[id]
}

func (f *flow) UsedBytes() uint64 { return usedPerFlow }

func (f *flow) Remove() {
	f.fleet.mu.Lock()
	defer f.fleet.mu.Unlock()
	delete(f.fleet.flows, f.id)
}

// newFleet has alice attached at its first site.
func newFleet(t *testing.T) (*fleet, *site) {
	t.Parallel()
	f := &fleet{Cluster: kestreltest.Start(t, subscribers), t: t, flows: map[ID]*flow{}}
	first := f.open("subscribers", "r0-s0")
	require.NoError(t, first.Provision(t.Context(), alice, profile))
	require.NoError(t, first.Attach(t.Context(), alice))
	first.serves(alice)
	return f, first
}

func (f *fleet) open(name, at string) *site {
	s := &site{fleet: f, machine: f.Machine(at, subscribers.Prefix(), "*/reserved/"), owner: name + "@" + at}
	var err error
	// Usage is saved only when a chain is removed, which makes the totals exact.
	s.Controller, err = Open(f.t.Context(), s.machine.Client, s, Settings{Name: name, Address: at + ":8080", Capacity: 100, TTL: ttl, SavePeriod: time.Hour})
	require.NoError(f.t, err)
	return s
}

// servedBy is nil for a subscriber whose chain is not installed.
func (f *fleet) servedBy(id ID) *site {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.flows[id] == nil {
		return nil
	}
	return f.flows[id].site
}

func (f *fleet) awaitServer(id ID, want *site) {
	f.t.Helper()
	require.Eventually(f.t, func() bool { return f.servedBy(id) == want }, patience, 10*time.Millisecond)
}

func (s *site) serves(id ID) {
	s.fleet.t.Helper()
	s.fleet.awaitServer(id, s)
}

func (s *site) lease(id ID) *client.Lease {
	leases := s.session.Leases()
	return leases[slices.IndexFunc(leases, func(l *client.Lease) bool { return l.Key() == id.sessionKey() })]
}

func (f *fleet) usedBytes(id ID) int {
	record, err := f.Operator.Get(f.t.Context(), id.sessionKey())
	require.NoError(f.t, err)
	session, err := decode[Session](record.Value)
	require.NoError(f.t, err)
	return int(session.UsedBytes)
}

func TestASessionFollowsItsSubscriber(t *testing.T) {
	f, first := newFleet(t)
	second := f.open("subscribers", "r1-s0")
	require.NoError(t, second.Attach(t.Context(), alice))
	second.serves(alice)
	require.Equal(t, usedPerFlow, f.usedBytes(alice), "the old site saves before it lets go")

	require.NoError(t, first.Detach(t.Context(), alice))
	f.awaitServer(alice, nil)
	for record, err := range f.Operator.List(t.Context(), client.Filter{Prefix: subscribers.Prefix()}) {
		require.NoError(t, err)
		require.True(t, record.Key == alice.profileKey() || record.IsAlias, record.Key)
	}
}

// flowOf waits until the subscriber's chain is installed.
func (f *fleet) flowOf(id ID) (found *flow) {
	require.Eventually(f.t, func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		found = f.flows[id]
		return found != nil
	}, patience, 10*time.Millisecond)
	return found
}

func TestASubscriberIsFoundByPhoneAndByAddress(t *testing.T) {
	f, first := newFleet(t)
	second, address := f.open("subscribers", "r1-s0"), f.flowOf(alice).address
	finds := func(identity string, want ID, wantErr error) {
		id, err := second.Identify(t.Context(), identity)
		require.ErrorIs(t, err, wantErr)
		require.Equal(t, want, id)
	}
	require.NoError(t, first.Change(t.Context(), alice, Profile{Phone: "5550100"}))
	require.ErrorIs(t, second.Provision(t.Context(), "2", Profile{Phone: "5550100"}), client.ErrAliasTaken)
	require.NoError(t, first.Change(t.Context(), alice, Profile{Phone: "5550199"}))
	finds("5550100", "", client.ErrNotFound)
	finds("5550199", alice, nil)

	first.machine.Crash()
	second.serves(alice)
	require.Equal(t, address, f.flowOf(alice).address)
	finds(address.String(), alice, nil)
	require.NoError(t, second.Detach(t.Context(), alice))
	finds(address.String(), "", client.ErrNotFound)
}

func TestAHopHasCoresOfItsOwnWhileItIsServed(t *testing.T) {
	f, first := newFleet(t)
	const bob = ID("2")
	demanding := Profile{Chain: slices.Clone(profile.Chain)}
	demanding.Chain[0].Cores = 2
	require.NoError(t, first.Provision(t.Context(), bob, demanding))
	host := client.HostReport{ID: "box", Attrs: map[string]float64{"cores_capacity": 2}, Labels: map[string]string{"reserve_in": "r0-s0"}}
	// A host's first reports, and those that are late, find it no work.
	require.Eventually(t, func() bool {
		if err := first.Detach(t.Context(), bob); err != nil && !errors.Is(err, client.ErrNotFound) {
			return false
		}
		f.awaitServer(bob, nil)
		if f.Operator.Report(t.Context(), host) != nil || first.Attach(t.Context(), bob) != nil {
			return false
		}
		return f.flowOf(bob).host == "box"
	}, 4*patience, 200*time.Millisecond)
	require.NoError(t, first.Detach(t.Context(), bob))
	require.Eventually(t, func() bool { return len(first.session.Leases()) == 1+len(profile.Chain) }, patience, 10*time.Millisecond)
}

func TestAnySiteSendsAQuestionToTheSubscribersOwner(t *testing.T) {
	f, first := newFleet(t)
	second := f.open("subscribers", "r1-s0")
	ask := func(s *site, id ID) *httptest.ResponseRecorder {
		answer := httptest.NewRecorder()
		api(s.Controller).ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), "GET", "/sessions/"+string(id)+"/usage", nil))
		return answer
	}
	sendsOn := func(from, to *site) {
		require.Eventually(t, func() bool {
			return ask(from, alice).Header().Get("Location") == "http://"+to.address+"/sessions/123456789/usage" && ask(to, alice).Code == http.StatusOK
		}, patience, 10*time.Millisecond)
	}
	sendsOn(second, first)
	require.NoError(t, second.Attach(t.Context(), alice))
	sendsOn(first, second)
	require.Equal(t, "200\n", ask(second, alice).Body.String())
	require.Equal(t, http.StatusNotFound, ask(first, "2").Code)
}

func TestSitesThatRaceStartOneSession(t *testing.T) {
	f, first := newFleet(t)
	const bob = ID("2")
	require.NoError(t, first.Provision(t.Context(), bob, profile))
	var attaching sync.WaitGroup
	for _, s := range []*site{first, f.open("subscribers", "r1-s0"), f.open("subscribers", "r2-s0")} {
		attaching.Go(func() { assert.NoError(t, s.Attach(t.Context(), bob)) })
	}
	attaching.Wait()
	require.Eventually(t, func() bool { return f.servedBy(bob) != nil }, patience, 10*time.Millisecond)
}

func TestAHopThatWasLeftBehindKeepsNoSessionFromStarting(t *testing.T) {
	f, first := newFleet(t)
	second := f.open("subscribers", "r1-s0")
	// An heir that is queued gets the revoked hop, whatever the pool would choose.
	hop := alice.hopKey(1)
	go second.session.Acquire(t.Context(), hop) //nolint:errcheck // The record shows how it went.
	require.Eventually(t, func() bool {
		record, _ := f.Operator.Get(t.Context(), hop)
		return len(record.Queue) > 0
	}, patience, 10*time.Millisecond)
	require.NoError(t, f.Operator.Revoke(t.Context(), hop, true))
	require.Eventually(t, func() bool { return len(first.session.Leases()) == len(profile.Chain) }, patience, 10*time.Millisecond)
	require.NoError(t, first.Detach(t.Context(), alice))
	f.awaitServer(alice, nil)
	f.AwaitOwner(hop, second.owner)

	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	require.NoError(t, first.Attach(ctx, alice))
	first.serves(alice)
}

func TestAChainIsInheritedWholeAndFailsBack(t *testing.T) {
	f, first := newFleet(t)
	heir := f.open("subscribers", "r1-s0")
	first.machine.Crash()
	heir.serves(alice)
	f.open("subscribers", "r0-s0").serves(alice)
	require.Equal(t, usedPerFlow, f.usedBytes(alice))
}

func TestNothingIsServedInDoubt(t *testing.T) {
	f, first := newFleet(t)
	resume := first.machine.Doubt(first.lease(alice))
	f.awaitServer(alice, nil)
	resume()
	first.serves(alice)
	require.Equal(t, usedPerFlow, f.usedBytes(alice))
}

func TestALostChainComesBackWhole(t *testing.T) {
	f, first := newFleet(t)
	f.open("subscribers", "r1-s0")
	lost := first.lease(alice)
	first.machine.Lose(lost)
	first.serves(alice)
	require.Greater(t, first.lease(alice).Fence(), lost.Fence())
}

func TestAnUpgradeStaysAtItsSite(t *testing.T) {
	f, old := newFleet(t)
	f.open("subscribers", "r1-s0")
	upgraded := f.open("subscribers", "r0-s0")
	require.NoError(t, old.Close(t.Context()))
	upgraded.serves(alice)

	renamed := f.open("renamed", "r0-s0")
	require.NoError(t, upgraded.Retire(t.Context(), "renamed"))
	renamed.serves(alice)
	require.Equal(t, []string{old.owner, upgraded.owner, renamed.owner}, f.installs)
	require.Equal(t, 2*usedPerFlow, f.usedBytes(alice))
}

func TestAPI(t *testing.T) {
	_, first := newFleet(t)
	body := string(encode(profile))
	for _, step := range []struct {
		method, path, body string
		status             int
	}{
		{"PUT", "/subscribers/7", body, http.StatusNotFound},
		{"PUT", "/sessions/7", "", http.StatusNotFound},
		{"POST", "/subscribers/7", "{", http.StatusBadRequest},
		{"POST", "/subscribers/7%2Fhop", body, http.StatusBadRequest},
		{"POST", "/subscribers/7", "{}", http.StatusNoContent},
		{"POST", "/subscribers/7", body, http.StatusConflict},
		{"PUT", "/subscribers/7", body, http.StatusNoContent},
		{"PUT", "/sessions/7", "", http.StatusNoContent},
		{"DELETE", "/sessions/7", "", http.StatusNoContent},
		{"DELETE", "/sessions/7", "", http.StatusNotFound},
		{"POST", "/retire/nobody", "", http.StatusServiceUnavailable},
	} {
		response := httptest.NewRecorder()
		api(first.Controller).ServeHTTP(response, httptest.NewRequest(step.method, step.path, strings.NewReader(step.body)))
		require.Equal(t, step.status, response.Code, "%v: %s", step, response.Body)
	}
}
