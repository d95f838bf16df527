package load

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"example.com/kestrel/internal/lab/demand"
	"example.com/kestrel/internal/lab/history"
	"example.com/kestrel/internal/shared/limits"
)

const (
	// smallestValue has room for enough random bits that no two writes store the same.
	smallestValue = 8
	mostRecords   = 1 << 30
	// defaultRoom is a controller's capacity as a multiple of the average controller's records.
	defaultRoom = 10
	// A site has at most so many controllers, which by default are in so many pools.
	mostControllers, usualPools = 100, 5
)

// Workload describes the load of a whole fleet. Rates are per second.
type Workload struct {
	Records  int     `json:"records"`
	Writes   float64 `json:"writes"`
	Reads    float64 `json:"reads"`
	Creates  float64 `json:"creates"`
	Deletes  float64 `json:"deletes"`
	Handoffs float64 `json:"handoffs"`
	// Churn counts subscribers, each of which has a record of its own for a few seconds.
	Churn float64 `json:"churn"`
	// Storm counts the records that each surviving site creates at once, just after a failover.
	Storm int `json:"storm"`
	// Wanted is the share of a fault's lost records that are asked for during their failover.
	Wanted float64 `json:"wanted"`
	// Controllers counts those of each site, which are dealt among Pools. Zero gives the defaults.
	Controllers int `json:"controllers"`
	Pools       int `json:"pools"`
	// Scattered is the share of the records that start at any site of their region or its neighbours.
	Scattered float64 `json:"scattered"`
	// Failback has controllers take back what they lost, once they return.
	Failback bool `json:"failback"`
	// ColdStart starts all controllers at once, without waiting for the nodes to be ready.
	ColdStart bool `json:"cold_start"`
	// Prepared has each handoff prepared while the owner still writes.
	Prepared bool    `json:"prepared_handoffs"`
	Hosts    int     `json:"hosts"`
	Queries  float64 `json:"queries"`
	// NearClocks has every query trust near clocks.
	NearClocks bool `json:"trust_near_clocks"`
	// Value sizes are drawn evenly on a logarithmic scale between these.
	ValueBytes    int `json:"value_bytes"`
	MaxValueBytes int `json:"max_value_bytes"`
	// TTL and Capacity are those of each controller, or zero for the defaults.
	TTL      time.Duration `json:"ttl"`
	Capacity int           `json:"capacity"`
	// SpareNode lets a controller carry its session to a neighbour when its own node dies.
	SpareNode bool `json:"spare_node"`
}

// Validate says what is wrong with the workload, if anything.
func (w Workload) Validate() error {
	for _, rate := range []float64{w.Writes, w.Reads, w.Creates, w.Deletes, w.Handoffs, w.Churn, w.Queries, float64(w.Storm), float64(w.Hosts), float64(w.Capacity)} {
		if !(rate >= 0) || math.IsInf(rate, 0) {
			return fmt.Errorf("%v is not a rate or count", rate)
		}
	}
	switch {
	case w.Records < 1 || w.Records > mostRecords:
		return fmt.Errorf("there must be 1 to %d records", mostRecords)
	case w.Controllers < 0 || w.Controllers > mostControllers:
		return fmt.Errorf("a site has 1 to %d controllers", mostControllers)
	case w.Pools < 0 || w.Pools > max(w.Controllers, 1):
		return errors.New("each pool needs a controller at every site")
	case !(w.Scattered >= 0 && w.Scattered <= 1):
		return fmt.Errorf("%v is not a share of the records", w.Scattered)
	case !(w.Wanted >= 0 && w.Wanted <= 1):
		return fmt.Errorf("%v is not a share of the records", w.Wanted)
	case w.Wanted > 0 && w.Failback:
		return errors.New("wanted records stay with those who asked for them, so they cannot fail back")
	case w.Writes > demand.HottestKey*float64(w.Records):
		return fmt.Errorf("%d records cannot take %v writes a second: no key gets more than %d", w.Records, w.Writes, demand.HottestKey)
	case w.ValueBytes < smallestValue || max(w.ValueBytes, w.MaxValueBytes) > limits.ValueBytes:
		return fmt.Errorf("values must have %d to %d bytes", smallestValue, limits.ValueBytes)
	case w.MaxValueBytes != 0 && w.MaxValueBytes < w.ValueBytes:
		return errors.New("the largest value size is below the smallest")
	case w.TTL != 0:
		return limits.TTL(w.TTL)
	}
	return nil
}

// Searches reports whether the workload has hosts or queries.
func (w Workload) Searches() bool { return w.Hosts > 0 || w.Queries > 0 }

// newValue makes a value in the memory of an old one, if that has room.
func (w Workload) newValue(old []byte) []byte {
	size := w.ValueBytes
	if w.MaxValueBytes > size {
		size = int(float64(size) * math.Pow(float64(w.MaxValueBytes)/float64(size), rand.Float64()))
	}
	return randomBytes(old, size)
}

func randomBytes(old []byte, size int) []byte {
	value, random := slices.Grow(old[:0], size+7), rand.NewPCG(rand.Uint64(), rand.Uint64())
	for len(value) < size {
		value = binary.LittleEndian.AppendUint64(value, random.Uint64())
	}
	return value[:size]
}

func hash(value []byte) uint64 {
	if len(value) == 0 {
		return 0
	}
	return xxhash.Sum64(value)
}

// keyspace gives each record a home and a rate of writes, the same in every process. Records below
// Workload.Records exist from the start; those above are created later and get no steady writes.
type keyspace struct {
	staff
	records int
	// firsts holds each controller's first record, and then the total.
	firsts []uint32
	// A record's rank is its number times the stride.
	stride uint64
	skew   demand.Skew
}

func newKeyspace(w Workload, fleet []Site) *keyspace {
	k := &keyspace{staff: newStaff(w, fleet), records: w.Records, firsts: []uint32{0}, skew: demand.NewSkew(w.Records, w.Writes)}
	total, sum := 0, 0
	for controller := range k.count() {
		total += max(k.site(controller).Weight, 1)
	}
	for controller := range k.count() {
		sum += max(k.site(controller).Weight, 1)
		k.firsts = append(k.firsts, uint32(w.Records*sum/total))
	}
	k.stride = uint64(float64(w.Records) / math.Phi)
	for gcd(k.stride, uint64(w.Records)) != 1 {
		k.stride++
	}
	return k
}

func gcd(a, b uint64) uint64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

func (k *keyspace) initial(record uint32) bool { return int(record) < k.records }

// rate is the record's writes per second.
func (k *keyspace) rate(record uint32) float64 {
	if !k.initial(record) {
		return 0
	}
	return k.skew.Rate(int(uint64(record)*k.stride%uint64(k.records)) + 1)
}

// nextDue is the record's first write after t. Writes are evenly spaced from a phase of the record's
// own, so its schedule is the same whoever holds it.
func (k *keyspace) nextDue(record uint32, t history.Time) history.Time {
	const year = 365 * 24 * time.Hour
	period := int64(min(1e6/k.rate(record), float64(year.Microseconds())))
	phase := int64(xxhash.Sum64(binary.LittleEndian.AppendUint32(nil, record)) % uint64(period))
	return t + history.Time(period-(int64(t)+phase)%period)
}

// created is the number of the nth record that a controller creates.
func (k *keyspace) created(controller int32, n int) uint32 {
	return uint32(k.records + n*int(k.count()) + int(controller))
}

func (k *keyspace) key(record uint32) string {
	maker := (int(record) - k.records) % int(k.count())
	if k.initial(record) {
		maker = sort.Search(int(k.count()), func(controller int) bool { return k.firsts[controller+1] > record })
	}
	return k.prefix(int32(maker)) + strconv.FormatUint(uint64(record), 10)
}

func (k *keyspace) prefix(controller int32) string {
	return k.home(controller) + "/" + k.name(controller) + "-"
}

func recordOf(key string) (uint32, error) {
	number := key[strings.LastIndex(key, "-")+1:]
	record, err := strconv.ParseUint(number, 10, 32)
	if err != nil {
		return 0, fmt.Errorf("the drill has no record %q", key)
	}
	return uint32(record), nil
}
