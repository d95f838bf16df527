package kestrelv1

// NodeHeader names the answering node's site in the response headers of OpenSession and KeepAlive. By it a client
// can tell that two connections to one address, as to a load balancer's, have reached different nodes.
const NodeHeader = "kestrel-node"
