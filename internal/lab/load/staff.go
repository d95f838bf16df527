package load

import (
	"cmp"
	"strconv"
)

// Site is where controllers run. Sites are numbered by their place in the fleet's list.
type Site struct {
	Name   string `json:"name"`
	Region string `json:"region"`
	Addr   string `json:"addr"`
	// Weight is the site's share of the records.
	Weight int `json:"weight"`
	// Controller and Home are set for a program that is not the site's usual one, or keeps its records elsewhere.
	Controller string `json:"controller,omitempty"`
	Home       string `json:"home,omitempty"`
}

// staff numbers a fleet's controllers: first each site's first, then each site's second, and so on.
// So among 100 sites, controller 207 is the third of site 7.
type staff struct {
	fleet          []Site
	perSite, pools int32
}

func newStaff(w Workload, fleet []Site) staff {
	perSite := max(w.Controllers, 1)
	return staff{fleet, int32(perSite), int32(cmp.Or(w.Pools, min(perSite, usualPools)))}
}

func (s staff) count() int32 { return s.perSite * int32(len(s.fleet)) }

// at is the controller of a site that has a rank there, from 0.
func (s staff) at(site, rank int32) int32 { return rank*int32(len(s.fleet)) + site }

func (s staff) siteOf(controller int32) int32 { return controller % int32(len(s.fleet)) }

func (s staff) rankOf(controller int32) int32 { return controller / int32(len(s.fleet)) }

func (s staff) site(controller int32) Site { return s.fleet[s.siteOf(controller)] }

// colleague is the controller of the same name, and so of the same pool, at another site.
func (s staff) colleague(controller, site int32) int32 { return s.at(site, s.rankOf(controller)) }

func (s staff) name(controller int32) string { return s.numbered(controller, s.rankOf(controller)) }

func (s staff) pool(controller int32) string {
	return s.numbered(controller, s.rankOf(controller)%s.pools)
}

func (s staff) numbered(controller, number int32) string {
	name := cmp.Or(s.site(controller).Controller, "drill")
	if number == 0 {
		return name
	}
	return name + strconv.Itoa(int(number))
}

// owner is the name that the cluster gives the controller.
func (s staff) owner(controller int32) string {
	return s.name(controller) + "@" + s.site(controller).Name
}

// home is where the controller keeps its records.
func (s staff) home(controller int32) string {
	site := s.site(controller)
	return cmp.Or(site.Home, site.Name)
}
