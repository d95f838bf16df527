package launch

// Grow provisions more sites and regions, so that the regions have these sizes, and returns the
// new sites. It starts none, and the running cluster learns of them only from the admin API.
func (c *Cluster) Grow(sizes []int) ([]*Site, error) {
	c.spec.Sites = sizes
	fleet, err := c.spec.topology(&c.ports)
	if err != nil {
		return nil, err
	}
	for _, region := range fleet.Regions {
		for i, site := range region.Sites {
			if old, found := c.Topology.Site(site.Name); found {
				region.Sites[i] = old
			}
		}
	}
	if _, err := c.Files.Update(fleet, c.options()); err != nil {
		return nil, err
	}
	c.Topology = fleet
	before := len(c.Sites)
	err = c.loadSites()
	return c.Sites[before:], err
}
