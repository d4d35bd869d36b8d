# DPKG_ROOT is set while an image is built. Then nothing of the building machine may be touched.
settings=$DPKG_ROOT/etc/fernmoor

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

# remove_data FOLDER leaves an empty one if it is a mount point. A link may lead to a folder that holds more, so only the agent's files go there.
remove_data() {
	if [ -L "$1" ]; then
		folder=$(follow "$1") hex='[0-9a-f][0-9a-f]'
		tag=$hex$hex$hex$hex
		for name in authorities checked ended-keys fleet group.key hosting lineage link lock outage peers removed revokers roster runs sightings sightings.past tie unfetched; do
			rm -f "$folder/$name" "$folder/$name".v2-* "$folder/.$name"[0-9]* || true
		done
		rm -f "$folder"/outage.* "$folder"/.outage.* "$folder"/.permit-* "$folder"/former-$tag* "$folder"/interim-* "$folder"/.interim-* || true
		for name in history retirements revocations not-retired hosts leaves newleaves; do
			rm -f "$folder/$name"-$tag "$folder/$name"-$tag-* "$folder/.$name"-$tag* || true
		done
		rm "$1"
	elif [ -d "$1" ]; then
		find "$1" -mindepth 1 -delete
		rmdir "$1" 2>/dev/null || true
	fi
}
