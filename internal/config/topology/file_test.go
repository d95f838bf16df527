package topology_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/config/topology"
	"example.com/kestrel/internal/config/topology/topologytest"
)

const sample = `# A comment.
cluster: demo
settings:
  sites_per_cell: 4

regions:
  - name: east
    round_trips:
      west: 80ms
    sites:
      - name: nyc
        host: nyc.example.com
      - name: 007
        host: "2001:db8::7"
        http_addr: 192.0.2.7:80
  - name: west
    sites:
      - {name: sfo, host: sfo.example.com}
`

func TestParse(t *testing.T) {
	fleet, err := topology.Parse([]byte(sample))
	require.NoError(t, err)
	require.Equal(t, topology.Settings{SitesPerCell: 4}, fleet.Settings)
	require.Equal(t, 80*time.Millisecond, fleet.RoundTrip("west", "east"))
	site, _ := fleet.Site("007")
	require.Equal(t, topology.Site{
		Name: "007", Region: "east", Addr: "[2001:db8::7]:7400", PeerAddr: "[2001:db8::7]:7401", HTTPAddr: "192.0.2.7:80",
	}, site)

	written, err := fleet.Marshal()
	require.NoError(t, err)
	for name, text := range map[string]string{
		"written back":     string(written),
		"from Windows":     "\ufeff" + strings.ReplaceAll(sample, "\n", "\r\n"),
		"no final newline": strings.TrimSpace(sample),
		"document markers": "---\n" + sample + "---\n",
	} {
		same, err := topology.Parse([]byte(text))
		require.NoError(t, err, name)
		require.Equal(t, fleet, same, name)
	}
}

func TestErrorsNameTheCause(t *testing.T) {
	for _, c := range [][3]string{
		{sample, "", "the file is empty"},
		{sample, "cluster: demo", "there are 0 regions"},
		{"# A comment.", "version: 2", "this release reads version 1"},
		{"\nregions:", "---\nregions:", "more than one YAML document"},
		{"sites_per_cell", "sites_per_cel", `line 4: unknown setting "sites_per_cel"`},
		{"sites_per_cell: 4", "sites_per_cell: -1", "at least 1"},
		{"sites_per_cell: 4", "sites_per_cell: many", "should be a whole number"},
		{"sites_per_cell: 4", "voter_spread: 3-2", "at most 2 in a region"},
		{"sites_per_cell: 4", "ttl: 800ms", "ttl is 800ms: with round trips of up to"},
		{"sites_per_cell: 4", "ttl: -1s", "it must be at least"},
		{"sites_per_cell: 4", "ttl: 11s", "up to 10s"},
		{"sites_per_cell: 4", "ttl: 1.5005s", "whole milliseconds"},
		{"sites_per_cell: 4", "ttl: 2", "should be a duration with a unit"},
		{"name: sfo", "weight: -1, name: sfo", "should be a whole number of 0 or more"},
		{"80ms", "80", "line 9: the value `80` should be a duration with a unit"},
		{"80ms", "", "line 9: the value `` should be a duration with a unit"},
		{"sites_per_cell: 4", "sites_per_cell: 0.5", "line 4: the value `0.5` should be a whole number"},
		{"sites_per_cell: 4", "<<: [{sites_per_cell: 1.9}]", "should be a whole number"},
		{"name: sfo", "weight: 010, name: sfo", "should have no leading zero"},
		{"cluster: demo", "search: {members: 2.7}", "should be a whole number"},
		{"sfo.example.com", "NYC.example.com.", "already used by site nyc"},
		{"sfo.example.com", `"2001:db8:0::07"`, "already used by site 007"},
		{"80ms", "80s", "must be between 0 and 2s"},
		{"west: 80ms", "north: 80ms", `names "north", which is not another region`},
		{"west: 80ms", "", "region east: round_trips lacks region west"},
		{"name: west", "name: west\n    round_trips: {east: 90ms}", "80ms here but 90ms there"},
		{"name: west", "name: east", "region east is listed twice"},
		{"name: sfo", "name: nyc", "site nyc is listed again in region west"},
		{"name: sfo", "name: s/f/o", `name "s/f/o" must`},
		{"name: sfo, ", "", "site number 1: name is missing"},
		{", host: sfo.example.com", "", "site sfo: it needs host or addr"},
		{"sfo.example.com", "nyc.example.com", "already used by site nyc"},
		{"sfo.example.com", "0.0.0.0", "at which others reach the site"},
		{"sfo.example.com", "sfo.example.com:7400", "without a port"},
		{"192.0.2.7:80", "192.0.2.7:80000", "from 1 to 65535"},
		{"      - {name: sfo, host: sfo.example.com}", "", "region west: it has no sites"},
	} {
		_, err := topology.Parse([]byte(strings.Replace(sample, c[0], c[1], 1)))
		require.ErrorContains(t, err, c[2])
	}
}

func TestExampleLoads(t *testing.T) {
	fleet, err := topology.Load("../../../examples/topology/three-regions.yaml")
	require.NoError(t, err)
	require.Equal(t, 6, fleet.SiteCount())
}

// FuzzParse requires that whatever is accepted can be written back and read again.
func FuzzParse(f *testing.F) {
	f.Add([]byte(sample))
	f.Fuzz(func(t *testing.T, data []byte) {
		fleet, err := topology.Parse(data)
		if err != nil {
			return
		}
		written, err := fleet.Marshal()
		require.NoError(t, err)
		again, err := topology.Parse(written)
		require.NoError(t, err)
		require.Equal(t, fleet.Regions, again.Regions)
	})
}

func BenchmarkParse3000Sites(b *testing.B) {
	data, err := topologytest.Reference(5, 600).Marshal()
	require.NoError(b, err)
	b.ReportAllocs()
	for b.Loop() {
		_, err := topology.Parse(data)
		require.NoError(b, err)
	}
}
