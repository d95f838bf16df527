package transport

import "fmt"

// Formats is the format that a node knows its fleet to have turned on, and the newest that its release reads.
// Nodes of different releases talk for as long as each reads what the other has on.
type Formats struct{ On, Newest uint32 }

func (t *Transport) formats() Formats {
	if t.options.Formats == nil {
		return Formats{}
	}
	return t.options.Formats()
}

// admitFormats judges a site of the node's own cluster.
func (t *Transport) admitFormats(site string, theirs Formats) error {
	own := t.formats()
	if theirs.On > own.Newest {
		if t.options.Outdated != nil {
			t.options.Outdated(theirs.On)
		}
		return fmt.Errorf("site %s uses format %d, and this release reads up to %d", site, theirs.On, own.Newest)
	}
	if own.On > theirs.Newest {
		return fmt.Errorf("the fleet has turned on format %d, and the release of site %s reads up to %d: upgrade it", own.On, site, theirs.Newest)
	}
	return nil
}
