package server

import "example.com/kestrel/internal/control/statuspage"

func (n *Node) startPage() error {
	(&statuspage.Page{Admin: n.Admin, Ownership: n.Ownership, Search: n.Search}).Register(n.HTTP)
	return nil
}
