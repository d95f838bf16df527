package topology

// Search is the topology file's search section. Its zero value selects the defaults.
type Search struct{}

func (Search) validate() error { return nil }
