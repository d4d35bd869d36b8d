// Command image puts a static program into a container image, with no daemon. The same input gives the same bytes.
//
//	image PROGRAM NOTICES PLATFORM VERSION UNIX_TIME > IMAGE.tar
package main

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
)

// user is the usual one of an image that has no accounts.
const user = 65532

func main() {
	if len(os.Args) != 6 {
		log.Fatal("usage: image PROGRAM NOTICES PLATFORM VERSION UNIX_TIME")
	}
	if err := write(os.Args[1], os.Args[2], os.Args[3], os.Args[4], os.Args[5]); err != nil {
		log.Fatal(err)
	}
}

func write(program, notices, platformName, version, unixTime string) error {
	seconds, timeErr := strconv.ParseInt(unixTime, 10, 64)
	made := v1.Time{Time: time.Unix(seconds, 0).UTC()}
	platform, platformErr := v1.ParsePlatform(platformName)
	tag, tagErr := name.NewTag("fernmoor:" + strings.NewReplacer("+", "_", "~", "_", ":", "_").Replace(version))
	layer, layerErr := layerOf(program, notices, made.Time)
	if err := errors.Join(timeErr, platformErr, tagErr, layerErr); err != nil {
		return err
	}
	image, err := mutate.ConfigFile(empty.Image, &v1.ConfigFile{
		OS: platform.OS, Architecture: platform.Architecture, Variant: platform.Variant, Created: made, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{
			Entrypoint: []string{"/usr/bin/fernmoor"}, Cmd: []string{"agent"}, User: strconv.Itoa(user) + ":" + strconv.Itoa(user),
			Env:          []string{"PATH=/usr/bin", "FERNMOOR_DATA=/var/lib/fernmoor"},
			Volumes:      map[string]struct{}{"/var/lib/fernmoor": {}},
			ExposedPorts: map[string]struct{}{"7470/udp": {}},
			Labels:       map[string]string{"org.opencontainers.image.title": "fernmoor", "org.opencontainers.image.version": version},
		},
	})
	if err == nil {
		image, err = mutate.Append(image, mutate.Addendum{Layer: layer, History: v1.History{Created: made}})
	}
	if err != nil {
		return err
	}
	return tarball.Write(tag, image, os.Stdout)
}

func layerOf(programPath, noticesPath string, made time.Time) (v1.Layer, error) {
	program, programErr := os.ReadFile(programPath)
	notices, err := os.ReadFile(noticesPath)
	var packed bytes.Buffer
	files := tar.NewWriter(&packed)
	add := func(path string, mode int64, owner int, content []byte) {
		headerErr := files.WriteHeader(&tar.Header{Name: path, Mode: mode, Uid: owner, Gid: owner, Size: int64(len(content)), ModTime: made})
		_, contentErr := files.Write(content)
		err = errors.Join(err, headerErr, contentErr)
	}
	for _, folder := range []string{"usr/", "usr/bin/", "var/", "var/lib/"} {
		add(folder, 0o755, 0, nil)
	}
	add("var/lib/fernmoor/", 0o700, user, nil)
	add("usr/bin/fernmoor", 0o755, 0, program)
	add("NOTICES", 0o644, 0, notices)
	if err = errors.Join(programErr, err, files.Close()); err != nil {
		return nil, err
	}
	return tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(packed.Bytes())), nil })
}
