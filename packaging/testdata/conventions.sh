# Runs on the machine of scratch-machine.sh. Each line must succeed.
[ -e /calls ]
deb=$(echo /dist/fernmoor_*.deb) next=$(echo /dist/fernmoor-next_*.deb)
lacks() { ! grep -Eq "$1" "$2"; }

# An image is built and purged with no trace on the building machine.
mkdir -p /image/var/lib/dpkg/updates /image/etc /var/lib/fernmoor/next
touch /image/var/lib/dpkg/status /var/lib/fernmoor/peers /var/lib/fernmoor/next/peers
echo root:x:0:0::/root:/bin/sh >/image/etc/passwd
echo root:x:0: >/image/etc/group
cat /etc/passwd /etc/group >/users
image="dpkg --root /image --force-script-chrootless --force-depends"
$image --install "$deb" "$next"
[ "$(stat -c %g:%a /image/etc/fernmoor)" = "$(grep ^fernmoor: /image/etc/group | cut -d: -f3):2750" ]
mkdir -p /image/var/lib/fernmoor/next
$image --install "$deb" "$next"
$image --purge fernmoor fernmoor-next
[ ! -e /image/var/lib/fernmoor ]
[ -e /var/lib/fernmoor/peers ]
[ -e /var/lib/fernmoor/next/peers ]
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
	$image --install "$deb" "$next"
	mkdir -p /image/card/next /card/next
	ln -sT $target /image/var/lib/fernmoor
	for card in /card /image/card; do
		(cd $card && touch peers roster outage outage.v2-AB outage.damaged .peers123 next/peers photos)
	done
	$image --purge fernmoor-next
	[ ! -e /image/card/next ]
	$image --purge fernmoor
	[ "$(ls -A /image/card)" = photos ]
	[ ! -L /image/var/lib/fernmoor ]
	[ -e /card/outage ]
	[ -e /card/next/peers ]
done

# policy-rc.d holds back each start and stop, and the last step of an upgrade.
printf '#!/bin/sh\nexit 101\n' >/usr/sbin/policy-rc.d
chmod +x /usr/sbin/policy-rc.d
dpkg --install "$deb" "$next"
touch /etc/fernmoor/switched
dpkg --install "$deb"
rm /etc/fernmoor/switched
dpkg --remove fernmoor fernmoor-next
lacks 'start|stop|--now' /calls

# Without it the service restarts, and an upgrade is finished.
rm /usr/sbin/policy-rc.d
dpkg --install "$deb" "$next"
grep -q 'restart fernmoor.service' /calls
touch /etc/fernmoor/switched
dpkg --install "$deb"
[ "$(ls /etc/fernmoor)" = agent.toml ]
grep -q 'disable fernmoor-next.service' /calls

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
dpkg --purge fernmoor fernmoor-next
[ ! -L $link ]
[ ! -e /var/lib/fernmoor ]
[ "$(ls /etc/fernmoor)" = fleet.key ]

# A gateway that is retired in the middle of an upgrade runs no agent, and can be purged whole.
dpkg --install "$deb" "$next"
touch /etc/fernmoor/switched
: >/calls
dpkg --purge fernmoor
grep -q 'stop fernmoor-next.service' /calls
dpkg --purge fernmoor-next

# A second agent that is enabled, and does not run, cannot show that its fleet may do without it.
dpkg --install "$deb" "$next"
touch /next-is-enabled
dpkg --purge fernmoor-next 2>&1 | grep -q 'Refusing to remove'
rm /next-is-enabled
dpkg --purge fernmoor-next fernmoor

# The second agent gets the operator's drop-ins for the service, and keeps its own program.
mkdir /etc/systemd/system/fernmoor.service.d
echo [Service] >/etc/systemd/system/fernmoor.service.d/override.conf
dpkg --install "$deb" "$next"
[ -z "$(find /etc/systemd/system/fernmoor-next.service.d -type l)" ]
grep -q Service /etc/systemd/system/fernmoor-next.service.d/override.conf
grep -q '^ExecStart=/usr/bin/fernmoor-next .*--beside' /lib/systemd/system/fernmoor-next.service.d/zz-own-program.conf
dpkg --purge fernmoor fernmoor-next
[ ! -e /etc/systemd/system/fernmoor-next.service.d ]
[ -e /etc/systemd/system/fernmoor.service.d/override.conf ]
