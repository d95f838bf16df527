package config

import "example.com/kestrel/internal/shared/quantity"

// DefaultHistoryBytes is the disk that a node may use for past changes. It lasts a voter of one full cell about 50 minutes.
const DefaultHistoryBytes = 2 << 30

// Size is a number of bytes, which a file may write as 512MiB.
type Size int64

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Size) UnmarshalText(text []byte) error {
	bytes, err := quantity.ParseBytes(string(text))
	*s = Size(bytes)
	return err
}

// HistoryBytes is the most disk that the node uses for past changes.
func (c *Config) HistoryBytes() int64 {
	if c.HistorySize == nil {
		return DefaultHistoryBytes
	}
	return int64(*c.HistorySize)
}
