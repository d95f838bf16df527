package statuspage_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/config/topology/topologytest"
	"example.com/kestrel/internal/control/statuspage"
	"example.com/kestrel/internal/core/placement"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/shared/limits"
)

const markup = `<img src=x onerror="document.title='ran'">`

// fleet stands in for a node of a fleet of 3,000 sites, whose first region is dark from the second
// look on.
type fleet struct {
	kestrelv1.UnimplementedAdminServer
	kestrelv1.UnimplementedOwnershipServer
	kestrelv1.UnimplementedHostSearchServer
	groups []placement.Group
	looks  atomic.Int32
}

func (f *fleet) Status(context.Context, *kestrelv1.StatusRequest) (*kestrelv1.StatusResponse, error) {
	dark := f.looks.Add(1) > 1
	status := &kestrelv1.StatusResponse{Cluster: "carrier", Site: "r3-s7", Health: kestrelv1.StatusResponse_HEALTHY, Verdict: "All is well."}
	if dark {
		status.Health, status.Verdict, status.Warnings = kestrelv1.StatusResponse_DEGRADED, "No voter to spare.", []string{"Region r0 is dark."}
		status.Failovers = []*kestrelv1.Failover{{
			At: "2030-01-01T12:00:02.000Z", Controller: "region r0", Controllers: []string{"a", "b"}, Records: 6500, Heirs: []string{markup}, TookMs: 1800,
		}}
	}
	status.Pools = []*kestrelv1.PoolStatus{{Name: markup, Shares: []*kestrelv1.PoolShares{{
		Region: "r1", Controllers: 9, Records: 900, Excess: 250, Extremes: []*kestrelv1.ControllerStatus{{Name: markup, Held: 350, Share: 100}},
	}}}}
	sites := map[string]*kestrelv1.SiteStatus{}
	for r := range 15 {
		region := &kestrelv1.RegionStatus{Name: fmt.Sprint("r", r), Dark: dark && r == 0}
		for s := range 200 {
			site := &kestrelv1.SiteStatus{Name: fmt.Sprintf("r%d-s%d", r, s)}
			sites[site.Name], region.Sites = site, append(region.Sites, site)
		}
		status.Regions = append(status.Regions, region)
	}
	for _, placed := range f.groups {
		g := &kestrelv1.GroupStatus{Name: placed.ID.String(), Region: placed.Region, Voters: placed.Voters, Homes: placed.Homes, Slack: 2}
		if placed.ID.IsCell() {
			g.Kind, g.HasCounts, g.Records = kestrelv1.GroupStatus_CELL, true, 6500
			g.Load = &kestrelv1.CellLoad{OperationsPerSecond: 330, CommitMs: 83, WriteMs: float64(83 + placed.ID.RegionNumber())}
		}
		for _, site := range g.Voters {
			sites[site].Reach = kestrelv1.SiteStatus_UP
			if dark && strings.HasPrefix(site, "r0-") {
				sites[site].Reach, g.Absent, g.Slack = kestrelv1.SiteStatus_SILENT, append(g.Absent, site), g.Slack-1
			} else if g.Leader == "" {
				g.Leader, sites[site].Leads = site, 1
			}
		}
		if dark && g.HasCounts && g.Region == "r0" {
			g.FailoverRecords = 6500
		}
		status.Groups = append(status.Groups, g)
	}
	return status, nil
}

func (*fleet) Get(_ context.Context, request *kestrelv1.GetRequest) (*kestrelv1.GetResponse, error) {
	return &kestrelv1.GetResponse{Record: &kestrelv1.Record{Key: request.Key, Owner: markup, Fence: 4711, Value: []byte("secret")}}, nil
}

func (*fleet) Locate(_ context.Context, request *kestrelv1.LocateRequest) (*kestrelv1.LocateResponse, error) {
	return &kestrelv1.LocateResponse{Explanation: &kestrelv1.Explanation{From: "r2-s0", WriteMs: 206, Findings: []string{"It is " + request.Key}}}, nil
}

func (*fleet) Search(_ *kestrelv1.SearchRequest, stream grpc.ServerStreamingServer[kestrelv1.SearchPage]) error {
	return stream.Send(&kestrelv1.SearchPage{
		Hosts:   []*kestrelv1.FoundHost{{Id: "host-1", Site: "r1-s1", Attrs: map[string]float64{"cpu": 12.5, "ram_free": 8 << 30}, Labels: map[string]string{"rack": markup}}},
		Summary: &kestrelv1.SearchSummary{Incomplete: true, Missing: []*kestrelv1.Coverage{{Region: "r0"}}},
	})
}

// serve answers as the caller, until the fleet has been looked at so many times.
func serve(t *testing.T, caller auth.Identity, looks int32) string {
	sizes := make([]int, 15)
	for i := range sizes {
		sizes[i] = 200
	}
	layout := topologytest.Fleet(sizes, func(a, b int) time.Duration { return time.Duration(b - a) })
	layout.Settings.SitesPerCell = 10
	f := &fleet{groups: placement.Genesis(layout)}
	mux := http.NewServeMux()
	(&statuspage.Page{Admin: f, Ownership: f, Search: f}).Register(mux)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/live" && f.looks.Load() >= looks {
			panic(http.ErrAbortHandler)
		}
		mux.ServeHTTP(w, r.WithContext(auth.With(r.Context(), caller)))
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func get(t *testing.T, address string) (int, string) {
	response, err := http.Get(address)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return response.StatusCode, string(body)
}

func requireText(t *testing.T, page string, want bool, texts ...string) {
	t.Helper()
	for _, text := range texts {
		if strings.Contains(page, text) != want {
			t.Errorf("the page holding %q is %v", text, !want)
		}
	}
}

var lookups = "/?" + url.Values{"key": {"r0-s0/" + markup}, "query": {"cpu < 50"}}.Encode()

func TestThePageShowsOwnersAndHostsButNoValuesOrMarkup(t *testing.T) {
	_, page := get(t, serve(t, auth.Anyone, 1)+lookups)
	requireText(t, page, true, "4711", "6 bytes", "&lt;img", "cpu=12.5", "ram_free=8GiB", "nothing recent from r0", "286 more groups")
	requireText(t, page, false, "secret", "<img")
	if len(page) > 200<<10 {
		t.Errorf("the page has %d bytes", len(page))
	}
}

func TestOnlyOperatorsSeeThePage(t *testing.T) {
	address := serve(t, auth.Identity{Role: auth.RoleController, Name: "c", Prefixes: []string{""}}, 1)
	for _, path := range []string{lookups, "/live"} {
		if code, _ := get(t, address+path); code != http.StatusForbidden {
			t.Errorf("%s: %d", path, code)
		}
	}
}

// browse returns the page as Chromium has it after five seconds. With -artifacts it keeps a screenshot.
func browse(t *testing.T, address string) string {
	chromium, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed")
	}
	command := exec.CommandContext(t.Context(), chromium, "--headless", "--disable-gpu", "--disable-quic", "--no-first-run",
		"--disable-background-networking", "--disable-component-update", "--disable-sync", "--user-data-dir="+t.TempDir(),
		"--window-size=1400,1700", "--virtual-time-budget=5000", "--screenshot="+filepath.Join(t.ArtifactDir(), "page.png"), "--dump-dom", address)
	if os.Geteuid() == 0 {
		command.Args = append(command.Args, "--no-sandbox")
	}
	page, err := command.Output()
	if err != nil {
		t.Fatal(err)
	}
	return string(page)
}

func TestABrowserSeesARegionGoDark(t *testing.T) {
	page := browse(t, serve(t, auth.Anyone, 100)+lookups)
	requireText(t, page, true, "Region r0 is dark", "region r0 went dark with 2 controllers: 6500 records went to &lt;img", "4711", `role="alert" hidden`, "<title>carrier")
	requireText(t, page, false, "All is well")
}

func TestABrowserSaysWhenItsNodeIsGone(t *testing.T) {
	page := browse(t, serve(t, auth.Anyone, 1))
	requireText(t, page, true, "All is well", `role="alert">`)
}

func TestThePageShowsAWritesWayTheSlowestCellsAndEachPoolsShares(t *testing.T) {
	_, page := get(t, serve(t, auth.Anyone, 1)+"/?key=subscribers+123")
	requireText(t, page, true, "takes about 206 ms", "It is "+limits.SpaceKey("subscribers", "123"), "cell-15-1<", ">98<", "a rebalance would move 250", "And 8 controllers")
	requireText(t, page, false, markup, "cell-1-1<")
}
