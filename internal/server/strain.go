package server

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/kestrel/internal/core/order"
	"example.com/kestrel/internal/core/strain"
	"example.com/kestrel/internal/process/threads"
)

// exportStrain shows operators the reading that the node itself goes by.
func exportStrain(registry prometheus.Registerer) {
	gauge := func(name, help string, value func(strain.Reading) float64) {
		promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return value(threads.Strain()) })
	}
	gauge("kestrel_work_wait_seconds", "How long the node's work has lately waited for a processor, on average, for whatever reason.",
		func(r strain.Reading) float64 { return r.Lateness.Seconds() })
	gauge("kestrel_work_wait_longest_seconds", "About the longest such wait, or zero after 2 s with none over 25 ms.",
		func(r strain.Reading) float64 { return r.Longest.Seconds() })
	gauge("kestrel_load_level", "How much the node leaves for chores such as repair: 0 is all, 1 a full machine, 2 work that waits, and 3 a failover.",
		func(r strain.Reading) float64 { return float64(order.LoadOf(r)) })
	gauge("kestrel_machine_busy_ratio", "The share of the last second in which the node's cores worked, or were withheld by a hypervisor.",
		func(r strain.Reading) float64 { return r.Used })
}
