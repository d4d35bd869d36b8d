#!/bin/sh
# scratch-machine.sh EMPTY_FOLDER DIST SCRIPT runs a script on a copy of this machine that lives in memory, with DIST as /dist.
# Run it in a mount namespace of its own. The copy seems to run systemd, and its systemctl only notes each call in /calls.
set -eu
mount -t tmpfs none "$1"
mkdir "$1/changes" "$1/work" "$1/root"
root=$1/root
mount -t overlay none -o "lowerdir=/,upperdir=$1/changes,workdir=$1/work" "$root"
mount -t tmpfs none "$root/run"
mkdir -p "$root/run/systemd/system" "$root/dist"
mount --bind -o ro "$2" "$root/dist"
touch "$root/dev/null" "$root/calls"
mount --bind /dev/null "$root/dev/null"
rm -f "$root/usr/sbin/policy-rc.d" "$root/usr/bin/systemctl"
cat >"$root/usr/bin/systemctl" <<'END'
#!/bin/sh
echo "$*" >>/calls
case $* in
*is-enabled*) echo enabled ;;
esac
END
chmod +x "$root/usr/bin/systemctl"
exec chroot "$root" sh -exc "$3"
