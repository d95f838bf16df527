package admin

import (
	"context"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/control/backup"
	"example.com/kestrel/internal/net/auth"
)

// BackupServer implements kestrelv1.BackupServer.
type BackupServer struct {
	kestrelv1.UnimplementedBackupServer
	Keeper *backup.Keeper
}

// ReadBackup implements kestrelv1.BackupServer.
func (s *BackupServer) ReadBackup(request *kestrelv1.ReadBackupRequest, stream kestrelv1.Backup_ReadBackupServer) error {
	if err := auth.From(stream.Context()).MayAdminister(); err != nil {
		return err
	}
	if err := s.Keeper.Read(stream.Context(), request, stream.Send); err != nil {
		return failure(err)
	}
	return nil
}

// BeginRestore implements kestrelv1.BackupServer.
func (s *BackupServer) BeginRestore(ctx context.Context, request *kestrelv1.BeginRestoreRequest) (*kestrelv1.Intake, error) {
	return serve(ctx, func(ctx context.Context) (*kestrelv1.Intake, error) { return s.Keeper.BeginRestore(ctx, request) })
}

// RestorePage implements kestrelv1.BackupServer.
func (s *BackupServer) RestorePage(ctx context.Context, request *kestrelv1.RestorePageRequest) (*kestrelv1.RestorePageResponse, error) {
	return serve(ctx, func(ctx context.Context) (*kestrelv1.RestorePageResponse, error) {
		return s.Keeper.RestorePage(ctx, request)
	})
}

// PlanRecovery implements kestrelv1.BackupServer.
func (s *BackupServer) PlanRecovery(ctx context.Context, request *kestrelv1.PlanRecoveryRequest) (*kestrelv1.RecoveryPlan, error) {
	return serve(ctx, func(ctx context.Context) (*kestrelv1.RecoveryPlan, error) { return s.Keeper.PlanRecovery(ctx, request) })
}

// RetireCell implements kestrelv1.BackupServer.
func (s *BackupServer) RetireCell(ctx context.Context, request *kestrelv1.RetireCellRequest) (*kestrelv1.Intake, error) {
	return serve(ctx, func(ctx context.Context) (*kestrelv1.Intake, error) { return s.Keeper.RetireCell(ctx, request) })
}

// OpenHome implements kestrelv1.BackupServer.
func (s *BackupServer) OpenHome(ctx context.Context, request *kestrelv1.OpenHomeRequest) (*kestrelv1.OpenHomeResponse, error) {
	return serve(ctx, func(ctx context.Context) (*kestrelv1.OpenHomeResponse, error) {
		if request.Unlisted {
			return &kestrelv1.OpenHomeResponse{}, s.Keeper.GiveUpUnlisted(ctx)
		}
		return &kestrelv1.OpenHomeResponse{}, s.Keeper.OpenHome(ctx, request.Home)
	})
}

// PlanRevert implements kestrelv1.BackupServer.
func (s *BackupServer) PlanRevert(ctx context.Context, request *kestrelv1.PlanRevertRequest) (*kestrelv1.PlanRevertResponse, error) {
	return serve(ctx, func(ctx context.Context) (*kestrelv1.PlanRevertResponse, error) {
		return s.Keeper.PlanRevert(ctx, request)
	})
}

// Revert implements kestrelv1.BackupServer.
func (s *BackupServer) Revert(ctx context.Context, request *kestrelv1.RevertRequest) (*kestrelv1.RevertResponse, error) {
	return serve(ctx, func(ctx context.Context) (*kestrelv1.RevertResponse, error) { return s.Keeper.Revert(ctx, request) })
}
