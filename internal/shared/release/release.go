// Package release names the running program's release.
package release

import "runtime/debug"

// packaged is set by the linker in a packaged build.
var packaged string

// Name is the release or, in a build from source, the module's version.
func Name() string {
	if info, ok := debug.ReadBuildInfo(); ok && packaged == "" {
		return info.Main.Version
	}
	return packaged
}
