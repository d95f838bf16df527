# release.sh stages the files in dist/kestrel and dist/manual, and sets the variables.
name: kestrel
version: ${VERSION}
arch: ${ARCH}
section: net
priority: optional
maintainer: The Kestrel authors <kestrel@example.com>
description: |
  Fenced record ownership and host search for edge fleets
  Kestrel keeps every record writable by exactly one controller while sites
  and regions fail. This package holds the node, the host agent and the command line.
license: Apache-2.0
depends: [adduser]
contents:
  - {src: dist/kestrel/kestrel, dst: /usr/bin/kestrel}
  - {src: packaging/system/kestrel.service, dst: /lib/systemd/system/kestrel.service}
  - {src: packaging/system/kestrel-agent.service, dst: /lib/systemd/system/kestrel-agent.service}
  - {src: packaging/system/kestrel-agent.default, dst: /etc/default/kestrel-agent, type: config|noreplace}
  - {src: packaging/system/sysctl.conf, dst: /usr/lib/sysctl.d/40-kestrel.conf}
  - {src: packaging/system/modules.conf, dst: /usr/lib/modules-load.d/kestrel.conf}
  - {src: dist/kestrel/completions/kestrel.bash, dst: /usr/share/bash-completion/completions/kestrel}
  - {src: dist/kestrel/completions/kestrel.zsh, dst: /usr/share/zsh/vendor-completions/_kestrel}
  - {src: dist/kestrel/completions/kestrel.fish, dst: /usr/share/fish/vendor_completions.d/kestrel.fish}
  - {src: LICENSE, dst: /usr/share/doc/kestrel/copyright}
  - {src: dist/kestrel/THIRD-PARTY, dst: /usr/share/doc/kestrel/THIRD-PARTY}
  - {src: dist/manual, dst: /usr/share/doc/kestrel, type: tree}
  - {dst: /etc/kestrel, type: dir}
  - {dst: /etc/kestrel-agent, type: dir}
scripts:
  postinstall: packaging/debian/postinst.sh
  preremove: packaging/debian/prerm.sh
  postremove: packaging/debian/postrm.sh
