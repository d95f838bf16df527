package overview

import (
	"slices"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/control/probe"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

func describe(s *survey) *kestrelv1.StatusResponse {
	status := &kestrelv1.StatusResponse{Cluster: s.fleet.Cluster, Site: s.site, Format: uint32(s.atlas.Format())}
	homes := map[uint64][]string{}
	for _, home := range s.atlas.Homes() {
		homes[home.Group] = append(homes[home.Group], home.Name)
	}
	var cells []census
	for _, g := range s.groups {
		described := describeGroup(g, homes[g.Group])
		if status.Groups = append(status.Groups, described); g.ID.IsCell() && !g.Creating {
			cells = append(cells, census{Stats: g.stats, name: described.Name, voters: described.Voters, realm: g.Realm})
		}
	}
	status.Regions = describeRegions(s, status.Groups)
	judge(status, s.fleet, s.atlas.Voters())
	describeRecords(status, cells, s.fleet)
	describePlacement(status, s)
	describeRealms(status, s)
	describeLoads(status, s)
	describeQuotas(status, s.atlas.Root().GetQuotas(), cells)
	degrade(status, closedHomes(cells)...)
	status.Warnings = append(status.Warnings, retirementWarnings(status.Regions)...)
	degrade(status, unservedWarnings(s)...)
	degrade(status, laggingWarnings(s.groups)...)
	degrade(status, s.obstacles...)
	explainStalls(status, s.groups)
	explainDifferences(status, s.groups)
	return status
}

func describeGroup(g surveyed, homes []string) *kestrelv1.GroupStatus {
	out := &kestrelv1.GroupStatus{
		Name: g.ID.String(), Kind: kestrelv1.GroupStatus_REGION, Region: g.Region, Voters: g.Voters, Creating: g.Creating, Homes: homes, Realm: g.Realm,
	}
	if g.ID == group.Root {
		out.Kind = kestrelv1.GroupStatus_ROOT
	} else if g.ID.IsCell() {
		out.Kind = kestrelv1.GroupStatus_CELL
	}
	if voters := probe.Voters(g.Status); len(voters) > 0 && g.Status.MembersIndex >= g.MembersIndex {
		out.Voters, out.Witness = voters, probe.Witness(g.Status)
	}
	if g.Status.GetLeading() {
		out.Leader = g.Status.Leader
	}
	able := func(site string) bool {
		own, led := g.Echoes[site].GetStatus(), out.Leader != ""
		if led && !slices.Contains(probe.Able(g.Status), site) {
			return false
		}
		return own.GetStanding() && !own.Lagging || led && g.Echoes[site] == nil
	}
	out.Absent = slices.DeleteFunc(slices.Clone(out.Voters), able)
	out.Joining = slices.DeleteFunc(slices.Clone(g.Desired), func(site string) bool { return slices.Contains(out.Voters, site) })
	out.Slack = int32(len(out.Voters) - len(out.Absent) - majority(out))

	if short := g.Status.GetShortage(); short != nil && g.Status.Leading && g.ID.IsCell() {
		if short.Disk != wire.Shortage_ENOUGH {
			out.ShortOfDisk = short.Site
		}
		if short.Memory {
			out.ShortOfMemory = short.Site
		}
	}
	if stats := g.stats; stats != nil {
		out.HasCounts, out.Homes = true, nil
		out.Records, out.Sessions, out.Orphans = uint32(stats.Records), uint32(stats.Sessions), uint32(stats.Orphans)
		out.Failovers, out.FailoverRecords = float64(stats.Failovers), float64(stats.FailoverRecords)
		for _, home := range stats.Homes {
			if home.Phase == wire.HomeState_FROZEN {
				out.MovingHomes = append(out.MovingHomes, home.Name)
			}
			if home.Phase == wire.HomeState_FROZEN || home.Phase == wire.HomeState_SERVING {
				out.Homes = append(out.Homes, home.Name)
			}
		}
	}
	slices.Sort(out.Homes)
	return out
}

func majority(g *kestrelv1.GroupStatus) int { return len(g.Voters)/2 + 1 }

func describeRegions(s *survey, groups []*kestrelv1.GroupStatus) (regions []*kestrelv1.RegionStatus) {
	sites := map[string]*kestrelv1.SiteStatus{}
	for _, entry := range s.atlas.Regions() {
		region := &kestrelv1.RegionStatus{Name: entry.Name, Realm: entry.Realm, Quorum: group.ID(entry.Group).String(), Retiring: entry.State != wire.RegionEntry_ACTIVE}
		for _, site := range s.atlas.Map(group.ID(entry.Group)).GetSites() {
			sites[site.Name] = &kestrelv1.SiteStatus{Name: site.Name, Addr: site.Addr, Duty: kestrelv1.SiteStatus_Duty(site.State)}
			region.Sites = append(region.Sites, sites[site.Name])
		}
		regions = append(regions, region)
	}
	// A site is up if anyone hears it.
	heard := func(name string, up bool, echo *wire.Echo) {
		switch site := sites[name]; {
		case site == nil:
		case echo != nil:
			site.Reach, site.Bbr, site.Version = kestrelv1.SiteStatus_UP, &echo.Bbr, echo.Version
			site.NewestFormat = echo.NewestFormat
		case up:
			site.Reach = kestrelv1.SiteStatus_UP
		case site.Reach == kestrelv1.SiteStatus_UNASKED:
			site.Reach = kestrelv1.SiteStatus_SILENT
		}
	}
	for name, paths := range s.paths {
		heard(name, paths.Datagrams || paths.LargeDatagrams, paths.Echo)
		if site := sites[name]; site != nil {
			site.Path = brokenPath(paths)
		}
	}
	for i, g := range s.groups {
		for _, name := range groups[i].Voters {
			up := slices.ContainsFunc(g.Status.GetPeers(), func(p *wire.ReplicaStatus_Peer) bool { return p.Site == name && probe.Hears(p) })
			// A witness speaks seldom, so it is missed seconds after its death. Until then only its own answer shows that it is up.
			if !up || name != groups[i].Witness || g.Echoes[name] != nil {
				heard(name, up, g.Echoes[name])
			}
			if site := sites[name]; site != nil {
				site.Replicas++
			}
		}
		if site := sites[groups[i].Leader]; site != nil {
			site.Leads++
		}
	}
	for _, region := range regions {
		region.Dark = CountSites(region, kestrelv1.SiteStatus_UP) == 0
	}
	return regions
}

func brokenPath(paths probe.Paths) kestrelv1.SiteStatus_Path {
	switch anyDatagram := paths.Datagrams || paths.LargeDatagrams; {
	case paths.Echo == nil && anyDatagram:
		return kestrelv1.SiteStatus_NO_TCP
	case paths.Echo == nil || paths.LargeDatagrams:
		return kestrelv1.SiteStatus_OPEN
	case anyDatagram:
		return kestrelv1.SiteStatus_NO_LARGE_UDP
	}
	return kestrelv1.SiteStatus_NO_UDP
}

// CountSites counts a region's sites with this reach.
func CountSites(region *kestrelv1.RegionStatus, reach kestrelv1.SiteStatus_Reach) (count int) {
	for _, site := range region.Sites {
		if site.Reach == reach {
			count++
		}
	}
	return count
}
