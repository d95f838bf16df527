package node

import (
	"google.golang.org/grpc"

	"example.com/kestrel/internal/auth"
)

type ports struct{}

func (n *Node) openPorts() error {
	n.GRPC = grpc.NewServer(grpc.Creds(auth.Plain(auth.Anyone)))
	_ = n.ports
	return nil
}

func (n *Node) serve() {}
