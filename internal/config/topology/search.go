package topology

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"example.com/kestrel/internal/shared/quantity"
	"example.com/kestrel/internal/shared/table"
)

const (
	defaultSearchMembers = 3
	maxSearchMembers     = 9
	defaultSitesPerShard = 256
	maxSitesPerShard     = 1000
	maxSearchRanges      = 64
	maxSearchGroups      = 16
)

// Search is the topology file's search section. Its zero value selects the defaults.
type Search struct {
	// Attributes are the ones that gossip groups are cut by. Any other can still be filtered on.
	Attributes []SearchAttribute `yaml:"attributes,omitempty"`
	// Groups is how many each shard has, if there are edges enough. Zero follows the shard's size.
	Groups int `yaml:"groups,omitempty"`
	// Members is how many nodes hold each group while it is lightly loaded.
	Members int `yaml:"members,omitempty"`
	// SitesPerShard is the most sites whose hosts one member holds.
	SitesPerShard int `yaml:"sites_per_shard,omitempty"`
	// TrustNearClocks spares every query its round trip to the farthest region. It is off because a region that freezes
	// with its clocks then gives old reports. Turn it on where no such freeze can happen: see journal/search-time.md.
	TrustNearClocks bool `yaml:"trust_near_clocks,omitempty"`
}

// SearchAttribute says where an attribute's values may be cut into ranges.
type SearchAttribute struct {
	Name string `yaml:"name"`
	// Edges rise, and each starts a range. Their unit is the attribute's.
	Edges []string `yaml:"edges,flow"`
}

// WithDefaults fills in the settings that are unset.
func (s Search) WithDefaults() Search {
	s.Members = cmp.Or(s.Members, defaultSearchMembers)
	s.SitesPerShard = cmp.Or(s.SitesPerShard, defaultSitesPerShard)
	if len(s.Attributes) == 0 {
		s.Attributes = []SearchAttribute{
			{Name: "cpu", Edges: []string{"25%", "50%", "75%"}},
			{Name: "ram_free", Edges: []string{"4GiB", "16GiB", "64GiB"}},
			{Name: "disk_free", Edges: []string{"256GiB"}},
		}
	}
	return s
}

// Values returns the edges as numbers, and their unit.
func (a SearchAttribute) Values() (edges []float64, unit quantity.Unit, err error) {
	last := math.Inf(-1)
	for _, text := range a.Edges {
		edge, ok := quantity.Parse(text)
		switch {
		case !ok:
			return nil, "", fmt.Errorf("edge %q is not a number such as 50%% or 4GiB", text)
		case edge.Value <= last:
			return nil, "", fmt.Errorf("edge %s is not above the one before it", text)
		case unit != quantity.Plain && edge.Unit != quantity.Plain && edge.Unit != unit:
			return nil, "", fmt.Errorf("edge %s is %s, but an earlier one is %s", text, edge.Unit, unit)
		}
		edges, unit, last = append(edges, edge.Value), cmp.Or(unit, edge.Unit), edge.Value
	}
	return edges, unit, nil
}

func (s Search) validate() error {
	if s.Members < 0 || s.Members > maxSearchMembers {
		return fmt.Errorf("members is %d: it must be from 1 to %d", s.Members, maxSearchMembers)
	}
	if s.SitesPerShard < 0 || s.SitesPerShard > maxSitesPerShard {
		return fmt.Errorf("sites_per_shard is %d: it must be from 1 to %d", s.SitesPerShard, maxSitesPerShard)
	}
	if s.Groups < 0 || s.Groups > maxSearchGroups {
		return fmt.Errorf("groups is %d: it must be from 1 to %d", s.Groups, maxSearchGroups)
	}
	ranges := 0
	for i, attribute := range s.Attributes {
		if err := table.CheckName(attribute.Name); err != nil {
			return fmt.Errorf("attributes: %w", err)
		}
		if slices.ContainsFunc(s.Attributes[:i], func(a SearchAttribute) bool { return a.Name == attribute.Name }) {
			return fmt.Errorf("attribute %s is listed twice", attribute.Name)
		}
		if _, _, err := attribute.Values(); err != nil {
			return fmt.Errorf("attribute %s: %w", attribute.Name, err)
		}
		ranges += len(attribute.Edges) + 1
	}
	if ranges > maxSearchRanges {
		return fmt.Errorf("the attributes have %d ranges in all: the limit is %d", ranges, maxSearchRanges)
	}
	return nil
}
