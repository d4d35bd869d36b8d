# DPKG_ROOT is set while an image is built. Then nothing of the building machine may be touched.
settings=$DPKG_ROOT/etc/fernmoor

systemd_runs() {
	[ -z "$DPKG_ROOT" ] && [ -d /run/systemd/system ]
}

# ask_fleet CHECK passes on the operator's waivers, which apt and dpkg can carry only in the environment.
ask_fleet() {
	fernmoor-next upgrade "$1" --skip-off="${FERNMOOR_SKIP_OFF:-0}" --force="${FERNMOOR_FORCE:-0}" 2>&1
}

# follow PATH prints where its symbolic links lead, as the gateway would see them. An absolute one stays within DPKG_ROOT.
follow() {
	path=$1
	for _ in 1 2 3 4 5 6 7 8; do
		[ -L "$path" ] || break
		target=$(readlink "$path")
		case $target in
		/*) path=$DPKG_ROOT${target%/} ;;
		*) path=${path%/*}/${target%/} ;;
		esac
	done
	echo "$path"
}

# remove_data FOLDER leaves an empty one if it is a mount point. A link may lead to a folder that holds more, so only the agent's files go there.
remove_data() {
	if [ -L "$1" ]; then
		folder=$(follow "$1")
		for name in fleet link lock outage peers removed roster runs; do
			rm -f "$folder/$name" "$folder/$name".v2-* "$folder/.$name"[0-9]* || true
		done
		rm -f "$folder"/outage.* "$folder"/.outage.* "$folder"/.permit-* || true
		rm "$1"
	elif [ -d "$1" ]; then
		find "$1" -mindepth 1 -delete
		rmdir "$1" 2>/dev/null || true
	fi
}

data=$DPKG_ROOT/var/lib/fernmoor

remove_next_data() {
	remove_data "$(follow "$data")/next"
}

next_drop_ins=$DPKG_ROOT/etc/systemd/system/fernmoor-next.service.d

copied='# The package fernmoor-next has copied this from fernmoor.service.d.'

unshare_drop_ins() {
	for file in "$next_drop_ins"/*.conf; do
		if grep -qsxF "$copied" "$file"; then
			rm "$file"
		fi
	done
	rmdir "$next_drop_ins" 2>/dev/null || true
}

# share_drop_ins gives the second agent what the operator has given the service, such as port 53, since it serves the same clients.
# systemd follows no link to the whole folder, and a link to a file that is gone would keep the unit from starting.
share_drop_ins() {
	unshare_drop_ins
	for file in "$DPKG_ROOT"/etc/systemd/system/fernmoor.service.d/*.conf; do
		if [ -s "$file" ] && [ ! -e "$next_drop_ins/${file##*/}" ]; then
			mkdir -p "$next_drop_ins"
			cp -p "$file" "$next_drop_ins"
			sed -i "1i $copied" "$next_drop_ins/${file##*/}"
		fi
	done
}

# retire_next stops the second agent for good. Being enabled says that an upgrade is under way.
retire_next() {
	if systemd_runs; then
		deb-systemd-invoke stop fernmoor-next.service || true
	fi
	rm -f "$DPKG_ROOT"/etc/systemd/system/*.wants/fernmoor-next.service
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
