package route

import (
	"slices"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/transport"
)

// doorUsers is how many sites of one region may have the same door. The rest have none there.
const doorUsers = 8

// escortUsers is how many have the same escort. Of 1,000 sites that ask a cell for records, 32 then shake hands with it.
const escortUsers = 32

// Door returns the site of another's region to which this node keeps a connection, or empty. A
// message that goes through it waits for a handshake inside that region, and not for one across
// the world.
func (c *Caller) Door(site string) string {
	fleet := c.config.Topology()
	region, _ := fleet.Region(fleet.RegionOf(site))
	if door := c.doorIn(fleet, region); door != site {
		return door
	}
	return ""
}

// doorIn pairs sites by their places in their regions, so that most connections serve both ends.
func (c *Caller) doorIn(fleet *topology.Topology, region topology.Region) string {
	own, _ := fleet.Region(fleet.RegionOf(c.config.Site))
	place := slices.IndexFunc(own.Sites, func(site topology.Site) bool { return site.Name == c.config.Site })
	if region.Name == own.Name || place < 0 || place >= doorUsers*len(region.Sites) {
		return ""
	}
	return region.Sites[place%len(region.Sites)].Name
}

// Escort is the last of the escortUsers sites in a row that this one belongs to. A small region has none, and nor has an escort.
func (p ports) Escort() string {
	fleet := p.config.Topology()
	region, _ := fleet.Region(fleet.RegionOf(p.config.Site))
	own := p.Place()
	place := min(own-own%escortUsers+escortUsers, len(region.Sites)) - 1
	if len(region.Sites) < escortUsers || place == own {
		return ""
	}
	return region.Sites[place].Name
}

// KeepDoors holds the connections to the node's doors and its escort open, or lets them close.
func (c *Caller) KeepDoors(keep bool) {
	var doors []string
	fleet := c.config.Topology()
	for _, region := range fleet.Regions {
		if door := c.doorIn(fleet, region); keep && door != "" {
			doors = append(doors, door)
		}
	}
	if escort := (ports{c}).Escort(); keep && escort != "" {
		doors = append(doors, escort)
	}
	c.config.Network.Keep("doors", transport.LaneRequest, doors)
}

// Introduce lets the next requests to a group leave at once, although the node may never have
// dealt with it. Another node's sighting saves asking who leads, and doors save the handshakes.
func (c *Caller) Introduce(id group.ID, seen Sighting) {
	if voters, _ := c.config.Table.Voters(id); len(voters) > 0 {
		c.with(func() { c.core.Introduce(id, seen, c.Door) })
	}
}

// Escorted reports whether the node should make no connection to a cell's voters yet, since they have a failover to do.
func (c *Caller) Escorted(cell group.ID) (escorted bool) {
	c.with(func() { escorted = c.core.Escorted(cell) })
	return escorted
}
