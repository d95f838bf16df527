"""Builds the checkout in the working directory as a made-up next release: `python3 cases/lib/nextformat.py OUTPUT`.

Its format changes the log, the snapshots, the file of maps and every message between nodes, so that this release can read none of them.
It also makes fences start at 1,000,000, by which a client can tell that a cell has it on.
"""
import json
import os
import subprocess
import sys
import tempfile

FIRST_FENCE = 1_000_000
# No protobuf message begins with the byte 7.
EDITS = [
    ("internal/core/replica/format.go", "CurrentFormat = ", "CurrentFormat = 1 + "),
    ("internal/core/replica/proposals.go", "uint32(r.FleetFormat())\n", """uint32(r.FleetFormat())
    if Format(p.Format) == CurrentFormat && slices.Index(p.Command, 7) != 0 { p.Command, p.copied = append([]byte{7}, p.Command...), nil }
    """),
    ("internal/core/replica/format.go", "return machine.Apply(", """if Format(proposal.Format) == CurrentFormat {
        return machine.Apply(index, proposal.Command[1:], wantAnswer)
    }
    return machine.Apply("""),
    ("internal/core/lease/state.go", "s.saved.Fence++", f"""if s.format == replica.CurrentFormat {{ s.saved.Fence = max(s.saved.Fence+1, {FIRST_FENCE}) }}
    s.saved.Fence++"""),
    ("internal/core/lease/saved.go", "(cellKey, wire.Encode(s.saved))", "(cellKey, append(s.mark(), wire.Encode(s.saved)...))"),
    ("internal/core/lease/saved.go", "return saved.UnmarshalVT(cell)", "if len(cell) > 0 && cell[0] == 7 { cell = cell[1:] }; return saved.UnmarshalVT(cell)"),
    ("internal/core/lease/saved.go", "func (s *State) loadHome(", """func (s *State) mark() []byte {
        if s.format < replica.CurrentFormat { return []byte{} }
        return []byte{7}
    }
    func (s *State) loadHome("""),
    ("internal/disk/mapfile/mapfile.go", "import (", 'import (\n"example.com/kestrel/internal/core/replica"'),
    ("internal/disk/mapfile/mapfile.go", "const fileFormat = ", "const fileFormat = 1 + "),
    ("internal/disk/mapfile/mapfile.go", "saved.Checksum = checksum(saved)", """if len(maps) == 0 || maps[0].Format < uint32(replica.CurrentFormat) { saved.Format-- }
    saved.Checksum = checksum(saved)"""),
    ("internal/net/transport/transport.go", "if !t.send(to, lane, m) {", """if formats := t.formats(); formats.On == formats.Newest { m.kind |= 128 }
    if !t.send(to, lane, m) {"""),
    ("internal/net/transport/transport.go", "deliver(from string, lane Lane, m message) {", "deliver(from string, lane Lane, m message) {\nm.kind &^= 128"),
]


def build(output: str) -> str:
    """Leave the checkout as it is, and return the program's path."""
    with tempfile.TemporaryDirectory() as folder:
        copies: dict[str, str] = {}
        for path, old, new in EDITS:
            with open(copies.get(path, path)) as f:
                text = f.read()
            if text.count(old) != 1:
                raise ValueError(f"{path} has {old!r} {text.count(old)} times, so this edit is out of date")
            copies[path] = os.path.join(folder, path.replace("/", "-"))
            with open(copies[path], "w") as f:
                f.write(text.replace(old, new))
        with open(f"{folder}/overlay.json", "w") as f:
            json.dump({"Replace": copies}, f)
        name = "-X example.com/kestrel/internal/shared/release.packaged=made-up"
        subprocess.run(["go", "build", "-overlay", f"{folder}/overlay.json", "-ldflags", name, "-o", output, "./cmd/kestrel"], check=True)
    return os.path.abspath(output)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    build(sys.argv[1])
