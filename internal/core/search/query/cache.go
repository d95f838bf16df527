package query

import (
	"slices"
	"strings"

	"example.com/kestrel/api/kestrelv1"
)

// A cache starts afresh rather than hold more text than this. Each entry counts as a few terms more.
const cachedBytes, entryBytes = 4 << 10, 32

// Cache remembers the trees of recent texts, since placement tools repeat a few questions. The
// zero value is ready. It is not safe for concurrent use.
type Cache struct {
	trees map[string]tree
	bytes int
}

type tree struct {
	root  *condition
	terms []*condition
}

// Compile is like [Compile].
func (c *Cache) Compile(request *kestrelv1.SearchRequest) (*Query, error) {
	return compileWith(request, c.parse)
}

func (c *Cache) parse(text string) (*condition, []*condition, error) {
	if known, found := c.trees[text]; found {
		return known.root, known.terms, nil
	}
	// The text may be part of a large message, and the tree refers to it.
	text = strings.Clone(text)
	root, terms, err := parse(text)
	// Each query appends terms of its own.
	terms = slices.Clip(terms)
	if size := len(text) + entryBytes; err == nil && size <= cachedBytes/4 {
		if c.bytes += size; c.trees == nil || c.bytes > cachedBytes {
			c.trees, c.bytes = map[string]tree{}, size
		}
		c.trees[text] = tree{root, terms}
	}
	return root, terms, err
}
