// Package revert puts the records under a prefix back as a backup shows them, in a cluster that goes on serving. It runs in the
// operator's command.
//
// A plan compares the backup with a list of each home. It sorts the records that differ into units, which change all or none:
// a unit has the records of a bundle, and all that any batch since the moment has written together with one of them.
// The cells then borrow each unit from its owners, change it and return it, as kestrelv1.RevertStep describes.
//
// Nothing is saved. A command that is repeated makes a new plan, which has only what is still to do.
package revert
