// Command image packs a staged release as an OCI image archive, on standard output. It needs no container engine
// and no base image, and the same files always give the same bytes.
package main

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"strings"
)

const (
	// user runs the program and owns the data folder. The Kubernetes manifests name the same number.
	user      = 65532
	mediaType = "application/vnd.oci.image."
)

type object = map[string]any

// entry is a file, or a folder if its name ends in a slash.
type entry struct {
	name    string
	mode    int64
	owner   int
	content []byte
}

type descriptor struct {
	MediaType   string `json:"mediaType"`
	Digest      string `json:"digest"`
	Size        int    `json:"size"`
	Platform    object `json:"platform,omitempty"`
	Annotations object `json:"annotations,omitempty"`
}

func (d descriptor) path() string { return "blobs/" + strings.Replace(d.Digest, ":", "/", 1) }

func main() {
	log.SetFlags(0)
	if len(os.Args) != 4 {
		log.Fatal("usage: image FOLDER VERSION ARCHITECTURE >ARCHIVE")
	}
	if err := writeImage(os.Stdout, os.Args[1], os.Args[2], os.Args[3]); err != nil {
		log.Fatal(err)
	}
}

func writeImage(out io.Writer, stage, version, architecture string) error {
	packed, unpackedDigest, err := packLayer(stage)
	if err != nil {
		return err
	}
	files := []entry{{name: "blobs/", mode: 0o755}, {name: "blobs/sha256/", mode: 0o755}}
	add := func(name string, content []byte) {
		files = append(files, entry{name: name, mode: 0o644, content: content})
	}
	blob := func(kind string, content []byte) descriptor {
		d := descriptor{MediaType: mediaType + kind, Digest: fmt.Sprintf("sha256:%x", sha256.Sum256(content)), Size: len(content)}
		add(d.path(), content)
		return d
	}

	layer := blob("layer.v1.tar+gzip", packed)
	config := blob("config.v1+json", encode(object{
		"os":           "linux",
		"architecture": architecture,
		"rootfs":       object{"type": "layers", "diff_ids": []string{unpackedDigest}},
		"config": object{
			"User":         fmt.Sprintf("%d:%d", user, user),
			"Env":          []string{"PATH=/usr/bin"},
			"Entrypoint":   []string{"kestrel"},
			"Cmd":          []string{"node"},
			"ExposedPorts": object{"7400/tcp": object{}, "7401/tcp": object{}, "7401/udp": object{}, "7402/tcp": object{}},
			"Labels":       object{"org.opencontainers.image.version": version, "org.opencontainers.image.licenses": "Apache-2.0"},
		},
	}))
	manifest := blob("manifest.v1+json", encode(object{
		"schemaVersion": 2, "mediaType": mediaType + "manifest.v1+json", "config": config, "layers": []descriptor{layer},
	}))
	// A name without a host would be looked for in a public registry, where it may be anyone's.
	name := "localhost/kestrel:" + version
	manifest.Platform = object{"os": "linux", "architecture": architecture}
	manifest.Annotations = object{"org.opencontainers.image.ref.name": name, "io.containerd.image.name": name}

	add("oci-layout", encode(object{"imageLayoutVersion": "1.0.0"}))
	add("index.json", encode(object{"schemaVersion": 2, "mediaType": mediaType + "index.v1+json", "manifests": []descriptor{manifest}}))
	// `docker load` reads this in place of the index.
	add("manifest.json", encode([]object{{"Config": config.path(), "RepoTags": []string{name}, "Layers": []string{layer.path()}}}))
	return writeTar(out, files)
}

func packLayer(stage string) (packed []byte, unpackedDigest string, err error) {
	var files []entry
	for _, folder := range strings.Fields("etc/ etc/kestrel/ usr/ usr/bin/ usr/share/ usr/share/doc/ usr/share/doc/kestrel/ var/ var/lib/") {
		files = append(files, entry{name: folder, mode: 0o755})
	}
	files = append(files, entry{name: "tmp/", mode: 0o1777}, entry{name: "var/lib/kestrel/", mode: 0o700, owner: user})
	for _, file := range []entry{
		{name: "usr/bin/kestrel", mode: 0o755},
		{name: "usr/share/doc/kestrel/LICENSE", mode: 0o644},
		{name: "usr/share/doc/kestrel/THIRD-PARTY", mode: 0o644},
	} {
		if file.content, err = os.ReadFile(filepath.Join(stage, filepath.Base(file.name))); err != nil {
			return nil, "", err
		}
		files = append(files, file)
	}
	var buffer bytes.Buffer
	zipper := gzip.NewWriter(&buffer)
	sum := sha256.New()
	if err := writeTar(io.MultiWriter(zipper, sum), files); err != nil {
		return nil, "", err
	}
	err = zipper.Close()
	return buffer.Bytes(), fmt.Sprintf("sha256:%x", sum.Sum(nil)), err
}

func writeTar(out io.Writer, files []entry) error {
	archive := tar.NewWriter(out)
	for _, file := range files {
		header := &tar.Header{Name: file.name, Mode: file.mode, Uid: file.owner, Gid: file.owner, Size: int64(len(file.content))}
		if err := archive.WriteHeader(header); err != nil {
			return err
		}
		if _, err := archive.Write(file.content); err != nil {
			return err
		}
	}
	return archive.Close()
}

func encode(value any) []byte {
	text, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return text
}
