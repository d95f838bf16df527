package lease

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

func TestAHandoffGoesToTheNamesakeAtTheSiteThatItImplies(t *testing.T) {
	type place struct{ site, own string }
	for name, test := range map[string]struct {
		// The namesakes attach in this order.
		places   []place
		to       string
		nearOnly bool
		want     string
	}{
		"the owner's site":     {[]place{{"h", ""}, {"site", ""}, {"far", ""}}, "upf", true, "upf@site"},
		"one that has moved":   {[]place{{"site", ""}, {"h", ""}}, "upf", true, "upf@h"},
		"the home's":           {[]place{{"h", ""}, {"far", ""}}, "upf", true, "upf@h"},
		"one that opened away": {[]place{{"far", "site"}, {"site", "far"}}, "upf", true, "upf@site"},
		"one that is away":     {[]place{{"bos", "nyc"}}, "upf@nyc", false, "upf@nyc"},
		"not a visitor":        {[]place{{"bos", ""}, {"bos", "nyc"}}, "upf@bos", false, "upf@bos"},
		"none before inviting": {[]place{{"far", ""}}, "upf", true, "b@site"},
		"any after inviting":   {[]place{{"far", ""}}, "upf", false, "upf@far"},
	} {
		c := newCell(t)
		fence := c.take(1, "h/1")
		for i, at := range test.places {
			namesake := standBy(uint64(2+i), 0)
			described := namesake.GetAttach().Controller
			described.Name, described.Site, described.OwnSite = "upf", at.site, at.own
			c.ok(namesake)
		}
		c.do(release(1, &wire.Release{Key: "h/1", Fence: fence, To: test.to, NearOnly: test.nearOnly}))
		require.Equal(t, test.want, c.records.find("h/1").owner.origin, name)
	}
}

func TestARecordThatIsHandedIntoAnInheritedBundleFailsBackWithIt(t *testing.T) {
	c := newCell(t)
	c.all(createBundle(1, "label", "h/a", "h/b"), standBy(3, 10))
	c.command(&wire.Command{Expire: c.expiry(1), Deal: deal(3)})
	c.do(createBundle(2, "label", "h/c"))
	c.ok(release(2, &wire.Release{Key: "h/c", Fence: c.read("h/c").Fence, To: "d"}))
	require.Equal(t, "b@site", c.records.find("h/c").origin)
}

func TestAHandoffByNamePassesOverADrainedNamesake(t *testing.T) {
	c := newCell(t)
	fence := c.take(1, "h/1")
	moved := standBy(28, 0)
	moved.GetAttach().Controller.Site = "far"
	c.all(standBy(2, 0), moved)
	c.order(&wire.Drain{Controller: "c@site"})
	c.expect(wire.Code_NO_TARGET, release(1, &wire.Release{Key: "h/1", Fence: fence, To: "c", NearOnly: true}))
	require.Equal(t, "c@far", c.ok(release(1, &wire.Release{Key: "h/1", Fence: fence, To: "c"})).Owner)
}

func TestAHandoffToADeadNearNamesakeGoesOnToOneAtAThirdSite(t *testing.T) {
	const giver, near, far, heir = 54, 2, 28, 4
	expire := func(c *testCell) { c.expireHearing(near, anyone) }
	for name, test := range map[string]struct {
		to   string
		end  func(*testCell)
		want string
	}{
		"an expiry": {"c", expire, "c@far"},
		"a crash": {"c", func(c *testCell) {
			crash := &wire.Detach{Attachment: c.sessions[near].Attachment, Crashed: true}
			c.ok(&wire.Operation{Session: near, Kind: &wire.Operation_Detach{Detach: crash}})
		}, "c@far"},
		"not if the site was named": {"c@site", expire, "e@site"},
		"not to a silent one, nor back": {"c", func(c *testCell) {
			c.expireHearing(near, func(id SessionID) bool { return id != far })
		}, "e@site"},
		"not to a drained one": {"c", func(c *testCell) {
			c.order(&wire.Drain{Controller: "c@far"})
			expire(c)
		}, "e@site"},
		"not once it has arrived": {"c", func(c *testCell) {
			heard := standBy(near, 0)
			heard.GetAttach().Heard = c.records.find("h/b").position
			c.ok(heard)
			expire(c)
		}, "e@site"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCell(t)
			moved := standBy(far, 0)
			moved.GetAttach().Controller.Site = "far"
			c.all(standBy(near, 0), standBy(heir, 2), createBundle(giver, "label", "h/a", "h/b"))
			c.ok(moved)
			// The handoff waits for the mate's release.
			c.ok(release(giver, &wire.Release{Key: "h/a", Fence: c.read("h/a").Fence, To: test.to}))
			c.restart()
			c.ok(release(giver, &wire.Release{Key: "h/b", Fence: c.read("h/b").Fence}))
			require.Equal(t, 2, c.held(near))
			c.restart()
			test.end(c)
			c.restart()
			c.command(&wire.Command{Deal: deal(heir)})
			require.Equal(t, []string{test.want, test.want}, []string{c.read("h/a").Owner, c.read("h/b").Owner})
		})
	}
}
