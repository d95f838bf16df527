package server

import (
	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/control/admin"
	"example.com/kestrel/internal/control/backup"
	"example.com/kestrel/internal/control/overview"
)

func (n *Node) startAdmin() error {
	observer := &overview.Observer{Site: n.Site.Name, Topology: n.Topology, Maps: n.Maps, Prober: n.Steward.Prober, Caller: n.Caller}
	observer.Obstacles = n.Steward.FoundingObstacles
	n.Admin = &admin.Server{Steward: n.Steward, Observer: observer, AnswersAt: n.transport.AnswersAt}
	kestrelv1.RegisterAdminServer(n.audited, n.Admin)
	kestrelv1.RegisterBackupServer(n.audited, &admin.BackupServer{Keeper: &backup.Keeper{Steward: n.Steward, ClusterID: n.Config.ClusterID, File: n.origin.file}})
	return nil
}
