// Manager runs a controller-runtime manager in one of several Kubernetes clusters at a time, with Kestrel in place
// of its own election. The leader stamps its fence on the ConfigMaps of a namespace.
//
//	go run . -addr edge-12:7400 -identity /etc/stamper -key edge-12/leaders/stamper -namespace demo
package main

import (
	"context"
	"errors"
	"flag"
	"log"
	"log/slog"
	"strconv"

	"github.com/go-logr/logr"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/rest"
	"sigs.k8s.io/controller-runtime/pkg/builder"
	"sigs.k8s.io/controller-runtime/pkg/cache"
	kube "sigs.k8s.io/controller-runtime/pkg/client"
	kubeconfig "sigs.k8s.io/controller-runtime/pkg/client/config"
	"sigs.k8s.io/controller-runtime/pkg/config"
	kubelog "sigs.k8s.io/controller-runtime/pkg/log"
	"sigs.k8s.io/controller-runtime/pkg/manager"
	"sigs.k8s.io/controller-runtime/pkg/manager/signals"
	metrics "sigs.k8s.io/controller-runtime/pkg/metrics/server"
	"sigs.k8s.io/controller-runtime/pkg/reconcile"

	"example.com/kestrel/client"
	"example.com/kestrel/client/leader"
)

const fenceAnnotation = "example.com/fence"

var (
	addr      = flag.String("addr", "127.0.0.1:7400", "a Kestrel node")
	identity  = flag.String("identity", "", "the folder of the certificate and key, unless the cluster is for development")
	key       = flag.String("key", "r0-s0/leaders/stamper", "the record whose owner leads")
	namespace = flag.String("namespace", "demo", "the namespace whose ConfigMaps are stamped")
)

func main() {
	flag.Parse()
	kubelog.SetLogger(logr.FromSlogHandler(slog.Default().Handler()))
	// After leader.ErrOverran, only the exit stops the manager.
	if err := run(signals.SetupSignalHandler()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	cluster, err := kubeconfig.GetConfig()
	if err != nil {
		return err
	}
	kestrel, err := dial()
	if err != nil {
		return err
	}
	failures := make(chan error, 1)
	err = leader.Run(ctx, kestrel, *key, func(ctx context.Context, fence client.Fence) {
		slog.Info("leading", "fence", fence)
		err := manage(ctx, cluster, fence)
		slog.Info("stopped leading", "cause", errors.Join(context.Cause(ctx), err))
		if ctx.Err() == nil {
			failures <- err
		}
	})
	if len(failures) > 0 {
		return <-failures
	}
	return err
}

func dial() (*client.Client, error) {
	if *identity == "" {
		return client.Dial([]string{*addr})
	}
	certificate, err := client.LoadIdentity(*identity)
	if err != nil {
		return nil, err
	}
	return client.Dial([]string{*addr}, client.WithTLS(certificate))
}

// manage makes a manager for one term, since none can be started twice.
func manage(ctx context.Context, cluster *rest.Config, fence client.Fence) error {
	m, err := manager.New(cluster, manager.Options{
		Cache:      cache.Options{DefaultNamespaces: map[string]cache.Config{*namespace: {}}},
		Metrics:    metrics.Options{BindAddress: "0"},
		Controller: config.Controller{SkipNameValidation: new(true)},
	})
	if err != nil {
		return err
	}
	if err := builder.ControllerManagedBy(m).For(&corev1.ConfigMap{}).Complete(stamper{m.GetClient(), fence}); err != nil {
		return err
	}
	return m.Start(ctx)
}

type stamper struct {
	kube.Client
	fence client.Fence
}

// Reconcile leaves an object alone that a later leader has stamped. An update names the version that it read, so
// that holds even for one that a paused leader sends late.
func (s stamper) Reconcile(ctx context.Context, request reconcile.Request) (reconcile.Result, error) {
	var object corev1.ConfigMap
	if err := s.Get(ctx, request.NamespacedName, &object); err != nil {
		return reconcile.Result{}, kube.IgnoreNotFound(err)
	}
	if stamped, err := strconv.ParseUint(object.Annotations[fenceAnnotation], 10, 64); err == nil && stamped >= uint64(s.fence) {
		return reconcile.Result{}, nil
	}
	metav1.SetMetaDataAnnotation(&object.ObjectMeta, fenceAnnotation, strconv.FormatUint(uint64(s.fence), 10))
	return reconcile.Result{}, s.Update(ctx, &object)
}
