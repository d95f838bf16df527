// Package sim runs the production cores of two cells and of every site's renewals on one thread,
// from one seed, over a simulated network, simulated disks and simulated clocks. In every tenth seed
// the two groups are directories instead (editor.go).
//
// A run has three acts. First faults strike at random while model controllers work and model
// operators move homes and voters. Then, in most runs, only a majority of one cell is healed, and a
// newcomer must get a grant within 15 s. Last, everything is healed and must settle.
//
// Safety is checked at every step. The ledger (ledger.go) holds each entry from the moment that any
// replica applies it, and compares every replica and checkpoint with it. The model (model.go) knows
// only the promises, and judges each entry, each answer and each controller's belief.
//
// Work takes no time, unless a script puts nodes on a shared processor (processor.go).
//
// The same seed gives the same run, message for message, for as long as the code is the same.
package sim
