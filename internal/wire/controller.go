package wire

import (
	"cmp"
	"strings"
)

// BaseSite is the site at which the controller's sessions are opened while its own node serves.
func (c *Controller) BaseSite() string { return cmp.Or(c.GetOwnSite(), c.GetSite()) }

// Origin is the name by which a controller's sessions know each other, wherever each was opened.
func (c *Controller) Origin() string { return c.GetName() + "@" + c.BaseSite() }

// SiteOfOrigin is the site in what Origin returned.
func SiteOfOrigin(origin string) string { return origin[strings.LastIndex(origin, "@")+1:] }

// SharesAddress reports whether two sessions have the same own node. That outlasts its site: once "nyc" is retired, a new
// process that still lists it first opens at "bos" and counts as bos's, but the session that it replaces is nyc's.
// Two addresses that no topology has had tell nothing: every site has its 127.0.0.1.
func (c *Controller) SharesAddress(other *Controller) bool {
	if c.GetAddressUnlisted() && other.GetAddressUnlisted() {
		return false
	}
	return c.GetOwnAddress() != "" && c.GetOwnAddress() == other.GetOwnAddress()
}

// Succeeds reports whether a session is another run of a controller, and so takes its place in an upgrade.
func (c *Controller) Succeeds(other *Controller) bool {
	return c.Origin() == other.Origin() || c.GetName() == other.GetName() && c.SharesAddress(other)
}

// SharesSite reports whether two sessions were opened at one site, or would have been.
func (c *Controller) SharesSite(other *Controller) bool {
	return c.GetSite() == other.GetSite() || c.BaseSite() == other.BaseSite() || c.SharesAddress(other)
}
