# Runs on the machine of scratch-machine.sh, with real agents. Each line must succeed.
[ -e /calls ]
ip link set lo up
ip address add 10.1.0.7/32 dev lo
mount -t tmpfs none /var/lib/apt/lists
mkdir /operator && cd /operator

# This systemctl runs a unit's command as the service's user.
cat >/usr/bin/systemctl <<'END'
#!/bin/sh
for unit; do unit=${unit%.service}; done
case " $* " in *" stop "* | *" restart "*)
	[ ! -e "/run/$unit.pid" ] || { kill "$(cat "/run/$unit.pid")"; flock "/run/$unit.pid" rm "/run/$unit.pid"; } ;;
esac
case " $* " in
*" is-enabled "*) echo enabled ;;
*" start "* | *" restart "* | *" --now "*)
	[ -e /var/lib/fernmoor ] || install -d -m 700 -o fernmoor -g fernmoor /var/lib/fernmoor
	command=$(grep -hs ^ExecStart= "/lib/systemd/system/$unit.service" "/etc/systemd/system/$unit.service")
	exec 9>"/run/$unit.pid" && flock 9
	setpriv --reuid fernmoor --regid fernmoor --clear-groups sh -c "exec ${command#*=}" >>/log 2>&1 &
	echo $! >&9 ;;
esac
END
trap 'tail -n 30 /log' EXIT
sudo() { "$@"; }

dpkg-deb -x /dist/fernmoor_9.0_*.deb new
manual=/operator/new/usr/share/doc/fernmoor
architecture=$(dpkg --print-architecture)
cp /dist/fernmoor_0.6.1_*.deb .
cp /dist/fernmoor_9.0_*.deb "$(grep -om1 'fernmoor_[0-9.]*' $manual/upgrading.md)_$architecture.deb"
echo 'APT::Get::Assume-Yes "true";' >/etc/apt/apt.conf.d/yes

# typed PAGE WORDS runs the first block of commands after some words of a page.
typed() {
	block=$(awk -v words="$2" 'seen && /^    / { print; begun = 1; next } begun { exit } index($0, words) { seen = 1 }' "$manual/$1.md")
	[ -n "$block" ]
	eval "$block"
}
soon() (
	set +x
	for _ in $(seq 600); do
		if eval "$1" >/said 2>&1; then exit; fi
		sleep 0.1
	done
	cat /said
	exit 1
)
first=0102000000000007 second=0102000000000008 field=0102000000000009

# The machine of a center has 0.6.1, and both its folders are links to another disk.
mkdir -p /disk/settings /disk/data
ln -s /disk/data /var/lib/fernmoor
dpkg --install fernmoor_0.6.1_*.deb
chown fernmoor: /disk/data
cp -a /etc/fernmoor/. /disk/settings && rm -r /etc/fernmoor && ln -s /disk/settings /etc/fernmoor
fernmoor keygen >fleet.key
install -m 640 -g fernmoor fleet.key /disk && ln -s /disk/fleet.key /etc/fernmoor
printf 'id = "%s"\n' $first >>/etc/fernmoor/agent.toml
systemctl enable --now fernmoor
soon 'fernmoor status | grep 0.6.1'
cp /etc/fernmoor/agent.toml edited
typed upgrading 'Install the new package on a few' </dev/null # A question from dpkg would fail it.
cmp edited /etc/fernmoor/agent.toml
soon 'fernmoor status | grep -w 9.0'

# It takes up all the new settings, and records an outage.
printf 'id,listen\n%s,10.1.0.7:7470\n%s,10.1.0.7:7472\n' $first $second >/etc/fernmoor/site.csv
printf '%s\n' $first $second $field >/etc/fernmoor/all.txt
fernmoor authority init --dir ca
fernmoor enroll --authority ca --inventory /etc/fernmoor/site.csv --out /etc/fernmoor/site
chmod -R g+rX /etc/fernmoor/site
fernmoor token crew --callers /etc/fernmoor/callers.txt >crew.token
sed -i '/^id/d' /etc/fernmoor/agent.toml
printf '%s\n' 'gateways = "site.csv"' 'credentials = "site"' 'callers = "callers.txt"' 'inventory = "all.txt"' >>/etc/fernmoor/agent.toml
printf '%s\n' 'token_file = ""' 'picture = []' >>/etc/fernmoor/agent.toml # as a template writes them
systemctl restart fernmoor
export FERNMOOR_TOKEN="$(cat /operator/crew.token)"
fernmoor agent --id $field --key-file fleet.key --data field --listen 10.1.0.7:7474 --api 127.0.0.1:0 --seed 10.1.0.7:7470 2>field.log &
soon "fernmoor outage 0/0 >list && ! grep $field list"
kill $!
has_outage="fernmoor outage 0/0 | grep '$field.*left'"
has_history="fernmoor outage --history | grep 'left.*$field'"
soon "$has_outage && $has_history"

typed backup 'a plain copy of the folder'
typed backup 'Stop the agent. The history'
typed backup 'Copy the data folder to a new folder'
mv /var/backups/fernmoor-settings-* SETTINGS
mv /var/backups/fernmoor-* BACKUP

# The machine is lost. On the next, others have the numbers of the user and the group.
dpkg --purge fernmoor
rm -rf /disk /etc/fernmoor
sed -i s/^fernmoor:/other:/ /etc/passwd /etc/group /etc/shadow /etc/gshadow
dpkg --install /dist/fernmoor_9.0_*.deb
[ "$(id -u fernmoor)" != "$(id -u other)" ]
[ "$(id -g fernmoor)" != "$(id -g other)" ]
mkdir -p /disk/data && ln -s /disk/data /var/lib/fernmoor
typed backup 'restore the settings from their copy'
typed backup 'Copy the backup over the data folder'
systemctl enable --now fernmoor
soon "$has_history"
[ -z "$(find /disk/data ! -user fernmoor)" ]

# A rollback that would leave it down, or have it deny leaves, is refused.
refused() {
	if (typed upgrading 'install the old package') >/said 2>&1; then exit 1; fi
	grep "$1" /said
	fernmoor status | grep -w 9.0
	[ ! -e /etc/fernmoor/switched ]
}
echo 'dns_max_age = "30s"' >>/etc/fernmoor/agent.toml
refused dns_max_age
sed -i /^dns_max_age/d /etc/fernmoor/agent.toml
host="fernmoor agent --id fffffffe00000000 --key-file fleet.key --data host --listen 10.1.0.7:7476 --api 127.0.0.1:0 --seed 10.1.0.7:7470"
$host --host 2>host.log &
soon '! fernmoor upgrade rollback --config /etc/fernmoor/agent.toml'
refused fffffffe00000000
kill $! && wait $!
$host 2>host.log &
soon 'fernmoor upgrade rollback --config /etc/fernmoor/agent.toml'

typed upgrading 'install the old package'
soon 'fernmoor status | grep 0.6.1'
soon "$has_history && fernmoor lookup $second"
FERNMOOR_TOKEN='' fernmoor status 2>&1 | grep token-file

typed upgrading 'Install the new package on a few'
soon 'fernmoor status | grep -w 9.0'
soon "$has_history && fernmoor lookup $second"
