package kestrelv1

// NodeHeader names the answering node's site in the response headers of OpenSession and KeepAlive. By it a client
// can tell that two connections to one address, as to a load balancer's, have reached different nodes.
const NodeHeader = "kestrel-node"

// RelabelledHeader says in the gRPC request headers of Feed that the consumer reads `relabelled`. If it did not say so
// when it got a position, it is told all that home's labels once.
const RelabelledHeader = "kestrel-relabelled"
