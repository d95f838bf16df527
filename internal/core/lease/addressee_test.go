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
		require.Equal(t, test.want, c.records["h/1"].owner.origin, name)
	}
}

func TestARecordThatIsHandedIntoAnInheritedBundleFailsBackWithIt(t *testing.T) {
	c := newCell(t)
	c.all(createBundle(1, "label", "h/a", "h/b"), standBy(3, 10))
	c.command(&wire.Command{Expire: c.expiry(1), Deal: deal(3)})
	c.do(createBundle(2, "label", "h/c"))
	c.ok(release(2, &wire.Release{Key: "h/c", Fence: c.read("h/c").Fence, To: "d"}))
	require.Equal(t, "b@site", c.records["h/c"].origin)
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

// This is a known issue. Only the leader knows who is silent, and an entry must do the same at every voter.
func TestAHandoffStillPrefersASilentNearNamesakeToOneAtAThirdSite(t *testing.T) {
	c := newCell(t)
	fence := c.take(1, "h/1")
	moved := standBy(28, 0)
	moved.GetAttach().Controller.Site = "far"
	c.ok(standBy(2, 0))
	c.ok(moved)
	c.ok(release(1, &wire.Release{Key: "h/1", Fence: fence, To: "c"}))
	c.command(&wire.Command{Expire: c.expiry(2), Deal: deal()})
	require.Empty(t, c.read("h/1").Owner)
}
