package demand

import "math"

const (
	// HottestKey is the most writes a second that one key gets.
	HottestKey   = 100
	zipfExponent = 0.99
)

// Skew shares a rate of writes among keys by Zipf's law. What the hottest keys cannot take goes to
// the rest, in proportion.
type Skew struct{ scale float64 }

// NewSkew needs a rate of at most HottestKey for each key.
func NewSkew(keys int, rate float64) (s Skew) {
	weights := 0.0
	for rank := keys; rank >= 1; rank-- {
		weights += zipf(rank)
	}
	for rank := 1; rank <= keys; rank++ {
		s.scale = (rate - HottestKey*float64(rank-1)) / weights
		if s.scale*zipf(rank) <= HottestKey {
			break
		}
		weights -= zipf(rank)
	}
	return s
}

// Rate is the writes a second of the key with a rank, where the hottest has rank 1.
func (s Skew) Rate(rank int) float64 { return min(HottestKey, s.scale*zipf(rank)) }

func zipf(rank int) float64 { return math.Pow(float64(rank), -zipfExponent) }
