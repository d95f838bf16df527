package wire

import "cmp"

// BaseSite is the site at which the controller's sessions are opened while its own node serves.
func (c *Controller) BaseSite() string { return cmp.Or(c.GetOwnSite(), c.GetSite()) }

// Origin is the name by which a controller's sessions know each other, wherever each was opened.
func (c *Controller) Origin() string { return c.GetName() + "@" + c.BaseSite() }

// SharesSite reports whether two sessions were opened at one site, or would have been.
func (c *Controller) SharesSite(other *Controller) bool {
	return c.GetSite() == other.GetSite() || c.BaseSite() == other.BaseSite()
}
