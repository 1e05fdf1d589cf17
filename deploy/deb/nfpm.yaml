# The Debian package. scripts/release.sh runs nfpm on this, in a folder with the binary, deploy/ and the manual.
name: headroom
version: ${VERSION}
version_schema: none
arch: ${ARCH}
section: net
priority: optional
maintainer: Headroom maintainers <maintainers@headroom.invalid>
description: |-
  distributed admission controller for bandwidth reservations
  Each access node decides alone from its part of each shared link, and no link
  is ever overbooked. The package starts nothing: see operating/deploy.md in
  /usr/share/doc/headroom/docs.
license: Apache-2.0
depends:
  - systemd | systemd-sysusers
umask: 0o022
contents:
  - {src: headroom, dst: /usr/bin/headroom}
  - {src: deploy/headroom.service, dst: /usr/lib/systemd/system/headroom.service}
  - {src: deploy/headroom-gateway.service, dst: /usr/lib/systemd/system/headroom-gateway.service}
  - {src: deploy/deb/sysusers.conf, dst: /usr/lib/sysusers.d/headroom.conf}
  - {src: deploy/alerts.yml, dst: /usr/share/headroom/alerts.yml}
  - {src: deploy/grafana.json, dst: /usr/share/headroom/grafana.json}
  - {src: deploy/inhibit.yml, dst: /usr/share/headroom/inhibit.yml}
  - {src: manual, dst: /usr/share/doc/headroom, type: tree}
  - {src: manual/LICENSE, dst: /usr/share/doc/headroom/copyright}
scripts:
  postinstall: deploy/deb/postinst
  preremove: deploy/deb/prerm
  postremove: deploy/deb/postrm
