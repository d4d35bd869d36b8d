# DPKG_ROOT is set while an image is built. Then nothing of the building machine may be touched.
settings=$DPKG_ROOT/etc/fernmoor
kept_link=$DPKG_ROOT/etc/.fernmoor-link
refusal_mark="rollback refused"

has_refused_rollback() {
	grep -qsx "$refusal_mark" "$settings/switched"
}

systemd_runs() {
	[ -z "$DPKG_ROOT" ] && [ -d /run/systemd/system ]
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

hex='[0-9a-f][0-9a-f]'
tag=$hex$hex$hex$hex

# remove_agent_files FOLDER
remove_agent_files() {
	for name in authorities checked ended-keys fleet group.key hosting leases lineage link lock outage peers removed revokers roster runs sightings sightings.handovers sightings.leased sightings.past spread tie unfetched; do
		rm -f "$1/$name" "$1/$name".v2-* "$1/.$name"[0-9]* || true
	done
	rm -f "$1"/outage.* "$1"/.outage.* "$1"/.permit-* "$1"/former-$tag* "$1"/interim-* "$1"/.interim-* || true
	for name in history retirements revocations not-retired hosts leaves newleaves; do
		rm -f "$1/$name"-$tag "$1/$name"-$tag-* "$1/.$name"-$tag* || true
	done
}

# remove_data FOLDER leaves an empty one if it is a mount point. A link may lead to a folder that holds more, so only the agent's files go there.
remove_data() {
	if [ -L "$1" ]; then
		folder=$(follow "$1")
		remove_agent_files "$folder"
		# Each row of --gateways has a folder that is named by its id.
		for row in "$folder"/$tag$tag; do
			[ -d "$row" ] || continue
			remove_agent_files "$(follow "$row")"
			rmdir "$row" 2>/dev/null || true
		done
		rm "$1"
	elif [ -d "$1" ]; then
		find "$1" -mindepth 1 -delete
		rmdir "$1" 2>/dev/null || true
	fi
}
