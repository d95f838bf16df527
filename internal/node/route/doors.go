package route

import (
	"slices"
	"time"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/wire"
)

const (
	// coldAfter is how long a replica must have said nothing for its connection to be in question.
	coldAfter = time.Minute
	// doorUsers is how many sites of one region may have the same door. The rest have none there.
	doorUsers = 8
)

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

// KeepDoors holds the connections to the node's doors open, or lets them close.
func (c *Caller) KeepDoors(keep bool) {
	var doors []string
	fleet := c.config.Topology()
	for _, region := range fleet.Regions {
		if door := c.doorIn(fleet, region); keep && door != "" {
			doors = append(doors, door)
		}
	}
	c.config.Network.Keep("doors", transport.LaneRequest, doors)
}

// Sighting is what one node can tell another of a group. Term and Applied are zero unless recent.
type Sighting struct {
	Leader        string
	Term, Applied uint64
}

// Sighting returns what the node has heard of a group.
func (c *Caller) Sighting(id group.ID) (seen Sighting) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if g := c.groups[id]; g != nil {
		if seen.Leader = g.leader; g.fresh(time.Now()) {
			seen.Term, seen.Applied = g.term, g.applied
		}
	}
	return seen
}

// Introduce lets the next requests to a group leave at once, although the node may never have
// dealt with it. Another node's sighting saves asking who leads, and doors save the handshakes.
func (c *Caller) Introduce(id group.ID, seen Sighting) {
	if voters, _ := c.config.Table.Voters(id); len(voters) == 0 {
		return
	}
	c.mu.Lock()
	defer c.unlock()
	g, now := c.group(id), time.Now()
	if !g.fresh(now) && seen.Leader != "" && seen.Applied > 0 {
		g.leader, g.term, g.applied, g.ledAt, g.quickest = seen.Leader, seen.Term, seen.Applied, now, 0
	}
	c.refreshVoters(g)
	for _, v := range g.voters {
		if v.door == "" && now.Sub(v.heardAt) > coldAfter {
			v.door, v.knocked = c.Door(v.site), false
		}
	}
	c.flush(g, now)
}

// way names the site that a call's next attempt goes through, if any. A door may be dead, so it
// gets only the first.
func (c *Caller) way(k *call, v *voter) string {
	if v.door == "" || v.via != "" || len(k.open) > 0 {
		return v.via
	}
	if !v.knocked {
		// The answer shows that the direct connection is made.
		v.knocked = c.send(k.group, v.site, "", transport.LaneRequest, &wire.Request{Id: probeID}, nil)
	}
	return v.door
}
