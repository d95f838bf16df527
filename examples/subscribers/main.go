// Subscribers is a complete controller, of which each site runs a copy. It steers subscribers'
// traffic through their service chains and meters it. A subscriber's session follows them from site
// to site, and outlives the copy that serves it. docs/client.md walks through it.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"example.com/kestrel/client"
)

const headerTimeout = 10 * time.Second

func main() {
	if err := run(); err != nil {
		slog.Error(err.Error())
		os.Exit(1)
	}
}

func run() error {
	settings := Settings{SavePeriod: time.Second}
	addrs := flag.String("addr", os.Getenv("KESTREL_ADDR"), "the site's node as host:port, and perhaps others after commas")
	identity := flag.String("identity", os.Getenv("KESTREL_IDENTITY"), "the `folder` of a certificate with the prefix "+subscribers.Prefix())
	listen := flag.String("listen", "127.0.0.1:8080", "where to serve HTTP, without authentication")
	flag.StringVar(&settings.Name, "name", "subscribers", "the controller's name")
	flag.StringVar(&settings.Address, "address", "", "the host:port at which others reach -listen, if that differs")
	flag.IntVar(&settings.Capacity, "capacity", 10_000, "how many records it may inherit")
	flag.Parse()

	var options []client.Option
	if *identity != "" {
		config, err := client.LoadIdentity(*identity)
		if err != nil {
			return err
		}
		options = append(options, client.WithTLS(config))
	}
	kestrel, err := client.Dial(strings.Split(*addrs, ","), options...)
	if err != nil {
		return err
	}
	defer kestrel.Close()
	listener, err := net.Listen("tcp", *listen)
	if err != nil {
		return err
	}

	settings.Address = cmp.Or(settings.Address, listener.Addr().String())

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	controller, err := Open(ctx, kestrel, simulator{}, settings)
	if err != nil {
		return err
	}
	server := &http.Server{Handler: api(controller), ReadHeaderTimeout: headerTimeout}
	context.AfterFunc(ctx, func() { server.Close() })
	// From here on an older copy at this site may be stopped.
	fmt.Printf("ready at http://%s\n", listener.Addr())
	if err = server.Serve(listener); errors.Is(err, http.ErrServerClosed) {
		err = nil
	}
	return errors.Join(err, controller.Close(context.Background()))
}
