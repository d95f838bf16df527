package gossip

// contain is deferred around the work of one query. That changes no report or batch, so after a panic
// the node can give the query up and go on. A panic in any other work ends the process.
func (n *Node) contain(giveUp func()) {
	if n.Panicked == nil {
		return
	}
	if cause := recover(); cause != nil {
		n.Panicked(cause)
		giveUp()
	}
}

// abandon ends a job without reading its rows.
func (n *Node) abandon(j *job) {
	n.asker.forget(j)
	n.memory.Jobs.Give(j.owner, j.charged)
	if j.done != nil {
		j.done(Result{Failed: true})
	} else if j.parent != "" {
		n.refuse(j.parent, j.parentID)
	}
	*j = job{}
}
