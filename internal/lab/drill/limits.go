package drill

import (
	"errors"
	"fmt"
)

// confineNodes gives each node a group with the limits of the options, which a scenario may change.
func (d *Drill) confineNodes() error {
	if d.groups != nil {
		return nil
	}
	d.groups = map[string]group{}
	for _, site := range d.cluster.Sites {
		group, err := d.stage.confine(site, d.SiteLimits)
		if err != nil {
			return err
		}
		d.groups[site.Name] = group
	}
	return nil
}

// releaseNodes removes the groups of nodes that have ended. One that ran out of memory fails the drill.
func (d *Drill) releaseNodes() (err error) {
	for _, site := range d.fleet {
		group := d.groups[site.Name]
		if group == nil {
			continue
		}
		kills, killsErr := group.Kills()
		if kills > 0 {
			d.result.Problems = append(d.result.Problems, fmt.Sprintf("node %s ran out of memory and was killed", site.Name))
		}
		err = errors.Join(err, killsErr, group.Close())
	}
	return err
}
