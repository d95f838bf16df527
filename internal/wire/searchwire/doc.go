// Package searchwire holds the generated messages that nodes exchange for search.
package searchwire
