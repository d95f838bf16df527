// Package wire holds the generated messages that nodes exchange and save.
package wire
