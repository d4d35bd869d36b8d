# Runs on the machine of scratch-machine.sh. Each line must succeed.
[ -e /calls ]
deb=$(echo /dist/fernmoor_*.deb)
lacks() { ! grep -Eq "$1" "$2"; }

# An image is built and purged with no trace on the building machine.
mkdir -p /image/var/lib/dpkg/updates /image/etc /var/lib/fernmoor
touch /image/var/lib/dpkg/status /var/lib/fernmoor/peers
echo root:x:0:0::/root:/bin/sh >/image/etc/passwd
echo root:x:0: >/image/etc/group
cat /etc/passwd /etc/group >/users
image="dpkg --root /image --force-script-chrootless --force-depends"
$image --install "$deb"
[ "$(stat -c %g:%a /image/etc/fernmoor)" = "$(grep ^fernmoor: /image/etc/group | cut -d: -f3):2750" ]
mkdir -p /image/var/lib/fernmoor
$image --install "$deb"
$image --purge fernmoor
[ ! -e /image/var/lib/fernmoor ]
[ -e /var/lib/fernmoor/peers ]
[ ! -s /calls ]
cat /etc/passwd /etc/group | cmp - /users

# Either the user or the group may be there already, and the data folder may be a partition of its own.
for file in passwd group; do
	sed -i /^fernmoor:/d /image/etc/$file
	$image --install "$deb"
	grep -q ^fernmoor: /image/etc/$file
	mkdir -p /image/var/lib/fernmoor
	mount -t tmpfs none /image/var/lib/fernmoor
	touch /image/var/lib/fernmoor/peers
	$image --purge fernmoor
	[ ! -e /image/var/lib/fernmoor/peers ]
	umount /image/var/lib/fernmoor
done

# The data folder may be a link to a card that holds more. In an image, that is the image's own path.
rmdir /image/var/lib/fernmoor
for target in /card ../../card/; do
	$image --install "$deb"
	mkdir -p /image/card /card
	ln -sT $target /image/var/lib/fernmoor
	for card in /card /image/card; do
		(cd $card && touch peers roster outage outage.v2-AB outage.damaged .peers123 group.key revocations-0123abcd photos)
		(cd $card && touch checked .checked123 hosting sightings sightings.past interim-roster interim-outage interim-history-0123abcd.9 .interim-lineage123)
		mkdir -p $card/0102000000000007 && (cd $card/0102000000000007 && touch lock group.key peers revocations-0123abcd-1)
	done
	$image --purge fernmoor
	[ "$(ls -A /image/card)" = photos ]
	[ ! -L /image/var/lib/fernmoor ]
	[ -e /card/outage ]
done

# The settings may be a link too, and outlast a removal.
mkdir /image/settings
$image --install "$deb"
mv /image/etc/fernmoor/agent.toml /image/settings && rmdir /image/etc/fernmoor && ln -s ../settings /image/etc/fernmoor
echo '# edited' >>/image/settings/agent.toml
$image --remove fernmoor
$image --install "$deb"
grep -q edited /image/etc/fernmoor/agent.toml

# policy-rc.d holds back each start and stop.
printf '#!/bin/sh\nexit 101\n' >/usr/sbin/policy-rc.d
chmod +x /usr/sbin/policy-rc.d
dpkg --install "$deb"
dpkg --install "$deb"
dpkg --remove fernmoor
lacks 'start|stop|--now' /calls

# Without it the service restarts.
rm /usr/sbin/policy-rc.d
dpkg --install "$deb"
grep -q 'restart fernmoor.service' /calls

# A reload needs no program but the shell.
grep -q '^ExecReload=/bin/sh ' /lib/systemd/system/fernmoor.service

# A removed service stays enabled until it is purged. The key stays even then.
link=/etc/systemd/system/multi-user.target.wants/fernmoor.service
mkdir -p "$(dirname $link)"
ln -s /lib/systemd/system/fernmoor.service $link
touch /etc/fernmoor/fleet.key
dpkg --remove fernmoor
grep -q 'stop fernmoor.service' /calls
lacks 'disable.* fernmoor.service' /calls
[ -L $link ]
[ -e /var/lib/fernmoor/peers ]
dpkg --purge fernmoor
[ ! -L $link ]
[ ! -e /var/lib/fernmoor ]
[ "$(ls /etc/fernmoor)" = fleet.key ]
