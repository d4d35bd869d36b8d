package packaging_test

import (
	"debug/buildinfo"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
)

// testImage has another program read the image and check its digests. As root it also starts the agent in it, as its user.
func testImage(t *testing.T, dist string) {
	if _, err := exec.LookPath("skopeo"); err != nil {
		t.Skip("skopeo is not on PATH")
	}
	image, copied, root := "docker-archive:"+filepath.Join(dist, "fernmoor-image-"+runtime.GOARCH+".tar:fernmoor:9.0"), t.TempDir(), t.TempDir()
	run(t, "skopeo", "--insecure-policy", "copy", "--dest-decompress", image, "dir:"+copied)
	var manifest struct{ Layers []struct{ Digest string } }
	readJSON(t, copied+"/manifest.json", &manifest)
	run(t, "tar", "-C", root, "-xf", copied+"/"+manifest.Layers[0].Digest[len("sha256:"):])
	run(t, "cmp", root+"/usr/bin/fernmoor", filepath.Join(dist, "fernmoor-linux-"+runtime.GOARCH))
	if os.Geteuid() != 0 {
		return
	}
	// Without --foreground, timeout signals its group too, and a second signal ends the agent at once.
	const script = `chmod 755 "$1" && "$1"/usr/bin/fernmoor keygen >"$1"/key && chmod 644 "$1"/key || exit
		setting() { skopeo inspect --config --format "$2" "$1"; }
		timeout --foreground --preserve-status 5 env $(setting "$0" '{{index .Config.Env 1}}') chroot --userspec "$(setting "$0" '{{.Config.User}}')" "$1" \
			$(setting "$0" '{{index .Config.Entrypoint 0}} {{index .Config.Cmd 0}}') --id 1 --key-file /key --listen 127.0.0.1:0 --api 127.0.0.1:0 &&
		[ -f "$1"/var/lib/fernmoor/lock ]`
	run(t, "sh", "-c", script, image, root)
}

func readJSON(t *testing.T, path string, into any) {
	t.Helper()
	text, _ := os.ReadFile(path)
	if err := json.Unmarshal(text, into); err != nil {
		t.Fatalf("%s: %v", path, err)
	}
}

func testBill(t *testing.T, dist string) {
	type component struct{ Name, Version string }
	var bill struct{ Components []component }
	readJSON(t, dist+"/fernmoor.cdx.json", &bill)
	info, err := buildinfo.ReadFile(filepath.Join(dist, "fernmoor-linux-"+runtime.GOARCH))
	if err != nil || len(bill.Components) != len(info.Deps)+1 {
		t.Fatalf("the bill has %v (%v)", bill.Components, err)
	}
	for _, module := range info.Deps {
		if !slices.Contains(bill.Components, component{module.Path, module.Version}) {
			t.Errorf("the bill lacks %s", module.Path)
		}
	}
}

func TestTheCommandBuildsForLaptops(t *testing.T) {
	for _, system := range []string{"windows", "darwin"} {
		run(t, "env", "CGO_ENABLED=0", "GOOS="+system, "go", "build", "-trimpath", "-o", os.DevNull, "../cmd/fernmoor")
	}
}
