package gateway

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// A session outlives its certificate. It has the prefixes of the newest connection that has named it, and
// its node tells them to the cells, which then recall whatever lies outside.

// noKey is a prefix of no key. It heads every list, since to a cell an empty one allows all keys.
const noKey = "/"

// certifier is the connection whose prefixes a session has.
type certifier struct {
	place     uint64
	withdrawn func() bool
}

// certify gives the session the prefixes of a caller that has named it, under the server's lock. A client
// that has a new certificate may still have connections from before. They count again only once that
// certificate is withdrawn, or its rights would outlast it.
func (s *session) certify(who caller) {
	if by := s.certifier; who.share.Place() < by.place && (by.withdrawn == nil || !by.withdrawn()) {
		return
	}
	s.certifier = certifier{who.share.Place(), who.Withdrawn}
	if known := s.certified.Load(); known == nil || !who.IsOperator() && !slices.Equal(known.Prefixes[1:], who.Prefixes) {
		described := proto.CloneOf(s.controller)
		described.Realm = s.realm()
		if !who.IsOperator() {
			described.Prefixes = append([]string{noKey}, who.Prefixes...)
		}
		s.certified.Store(described)
	}
}

// recoverAddress takes a cell's word for the address of the session's own node. A library before 0.6.0 does not carry
// it along, and the topology no longer has it once that site is retired.
func (s *session) recoverAddress(address string) {
	if known := s.certified.Load(); address != "" && known.OwnAddress == "" {
		described := proto.CloneOf(known)
		described.OwnAddress = address
		// A new certificate that gets in between is declared too, and so has the same answer.
		s.certified.CompareAndSwap(known, described)
	}
}

func (s *session) mayHold(key string) bool {
	prefixes := s.certified.Load().Prefixes
	return len(prefixes) == 0 || slices.ContainsFunc(prefixes, func(prefix string) bool { return limits.Covers(prefix, key) })
}

// readableKey returns a key that an identity may read, at a site if it can be and otherwise in the first
// home that has one. It is empty if there is none.
func readableKey(id auth.Identity, site string, table *route.Table) string {
	prefixes := slices.Concat(id.Prefixes, id.ReadPrefixes)
	keyIn := func(home string) string {
		if id.IsOperator() {
			return home + "/-"
		}
		for _, prefix := range prefixes {
			if names, opened := limits.Opens(prefix, home); opened {
				return home + "/" + cmp.Or(names, "-")
			}
		}
		return ""
	}
	if key := keyIn(site); key != "" {
		return key
	}
	known := slices.Concat(slices.Collect(maps.Values(table.Homes(func(home string) bool { return keyIn(home) != "" })))...)
	if len(known) > 0 {
		return keyIn(slices.Min(known))
	}
	// The node may have yet to ask for the homes of a key space or another region.
	for _, prefix := range prefixes {
		if home := limits.FirstHome(prefix); home != "" {
			return keyIn(home)
		}
	}
	return ""
}

// declare tells the session's prefixes and opening to a cell that may know older ones.
func (s *session) declare(l *link) {
	certified := s.certified.Load()
	if l.declared == certified || !l.attached() || l.declaring || l.adjusting || l.attaching > 0 || !s.live(time.Now()) {
		return
	}
	l.declaring = true
	// The session's last node may have died before it could say what it had delivered.
	s.attachHeard(l, func(bool) { l.declaring = false })
}

// reclaimAfter is how long a session has to give back the leases that lie outside its prefixes.
const reclaimAfter = 5 * time.Second

// reclaim has a cell withdraw those that are left then. A renewal calls it, so a failure is made up for.
func (s *session) reclaim(l *link, now time.Time) {
	if l.reclaimAt.IsZero() || now.Before(l.reclaimAt) || !l.attached() {
		return
	}
	l.reclaimAt = now.Add(reclaimAfter)
	s.attach(&route.Operation{Cell: l.cell}, &wire.Attach{Reclaim: true}, func(_ *link, result *wire.Result, err error) {
		if err == nil && result.Code == wire.Code_OK && !result.Overreaching {
			l.reclaimAt = time.Time{}
		}
	})
}

func (l *link) noteOverreach(result *wire.Result) {
	if result.Overreaching && l.reclaimAt.IsZero() {
		l.reclaimAt = time.Now().Add(reclaimAfter)
	}
}

// grant is a cell's grant as the client may see it. One from a cell that has yet to hear of a narrower
// certificate comes recalled and empty, so that it is given straight back.
func (s *session) grant(grant *wire.Grant) *kestrelv1.Grant {
	public := &kestrelv1.Grant{
		Key: grant.Key, Fence: grant.Fence, Value: grant.Value, Version: grant.Version, Bundle: grant.Bundle,
		Recalled: grant.Recalled, Repeated: grant.Repeated, BundleFollows: grant.BundleFollows, Epoch: grant.Epoch, Aliases: grant.Aliases,
	}
	if !s.mayHold(grant.Key) {
		public.Value, public.Version, public.Aliases, public.Recalled = nil, 0, nil, true
	} else if grant.Acquire != 0 {
		public.RequestId = grant.Acquire ^ s.who.mask
	}
	return public
}

// homeToLeave is like home for a caller that gives a record up, which its session may do whatever
// has become of its prefixes. Any token names a session, so the cell must see that it is the owner's.
func (c caller) homeToLeave(key string) (string, error) {
	if home, err := limits.Home(key); err == nil && c.session != 0 {
		return home, c.MayControl()
	}
	return c.home(key)
}
