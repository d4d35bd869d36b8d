# DPKG_ROOT is set while an image is built. Then nothing of the building machine may be touched.
settings=$DPKG_ROOT/etc/fernmoor

systemd_runs() {
	[ -z "$DPKG_ROOT" ] && [ -d /run/systemd/system ]
}

# release_has_our_wire VERSION
release_has_our_wire() {
	[ "$1" = "@VERSION@" ] || dpkg --compare-versions "$1" ge "@FIRST_OF_WIRE@"
}

# has_our_wire PROGRAM VERSION asks the program, since a packager may give any version. One that is damaged, or for another processor, goes by its version.
has_our_wire() {
	case $("$DPKG_ROOT/usr/bin/$1" --version 2>/dev/null) in
	fernmoor*) [ "$("$DPKG_ROOT/usr/bin/$1" upgrade wire 2>/dev/null)" = @WIRE@ ] ;;
	*) release_has_our_wire "$2" ;;
	esac
}
