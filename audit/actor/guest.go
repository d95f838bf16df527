package actor

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"example.com/kestrel/audit/record"
	"example.com/kestrel/client"
)

// Inn is a node at which guests run.
type Inn struct{ Site, Addr string }

// sign is the file that names a site's present guest.
func (a *actor) sign(site string) string { return filepath.Join(a.Dir, site+".guest") }

// lodge is the life of a guest that asks for nothing, so a handoff is the first that it hears of any cell.
func (a *actor) lodge() {
	inn := pick(a, a.Inns)
	a.host(inn.Addr, time.Duration(3000+a.draw(6000))*time.Millisecond, func(guest *actor) {
		must(os.WriteFile(a.sign(a.Sites[a.Index]), []byte(guest.name+"@"+inn.Site), 0o644))
		<-guest.traffic.Done()
	})
}

// host runs one guest: a controller with a new name, connection and history, which stands by nowhere.
func (a *actor) host(addr string, stay time.Duration, live func(guest *actor)) {
	name := record.Guest + "-" + strings.ReplaceAll(a.Log.Unique(), "#", ".")
	life, leave := context.WithTimeout(a.traffic, stay)
	defer leave()
	guest := &actor{Config: a.Config, name: name, traffic: life, driven: map[*client.Lease]bool{},
		random: rand.New(rand.NewPCG(a.Seed, uint64(a.draw(1<<30))))}
	var err error
	guest.Log, err = record.Create(a.Dir, fmt.Sprintf("%s#%s#%s", record.Guest, name, a.Process()))
	must(err)
	guest.Client, err = a.dial([]string{addr}, nil)
	must(err)
	defer guest.Client.Close()
	if guest.session, err = guest.Client.Open(life, client.Controller{Name: name, Notify: guest.notice}); err != nil {
		return
	}
	sampling, stop := context.WithCancel(context.Background())
	defer stop()
	go guest.sample(sampling)
	live(guest)
	guest.close()
}

// handToGuest prepares nothing. The guest may be leaving, or gone.
func (a *actor) handToGuest(ctx context.Context, lease *client.Lease) {
	to, _ := os.ReadFile(a.sign(pick(a, a.Sites)))
	if len(to) == 0 {
		return
	}
	entry := under(record.Handoff, lease)
	entry.Owner, entry.Detail = string(to), record.Guest
	e := a.Log.Begin(entry)
	a.Log.End(e, lease.Handoff(ctx, e.Owner))
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
