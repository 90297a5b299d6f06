#!/usr/bin/env python3
"""A survey of the Debian package --deb=FILE under a real systemd, by the guides. --old-deb=FILE is installed first."""
from box import *
def main(net, control):
    net.minutes, net.program = 0, PRESENT; hosts = [host(net, "4") for _ in range(10)]
    link = hosts[0].start("--network", net.file).ready().invite()
    for h in hosts[1:]: h.start(link).ready()
    net.settle(); link, reader = hosts[0].invite(), hosts[1]; box = Box(host(net, "4")); b = box.sh
    ann = "setpriv --reuid ann --regid ann --clear-groups env HOME=/home "; status = "sleep 5; systemctl is-active lanternway; lanternway status | head -12"
    box.put(option("old-deb", option("deb", "")), "old.deb"); box.put(option("deb", ""), "new.deb")
    b("dpkg -i old.deb; systemctl is-enabled lanternway; echo %s | install -m 644 /dev/stdin /etc/lanternway/network.toml; systemctl start lanternway; %s; cat /var/log/node /dev/console" % (link, status))
    b("echo a >a; echo b >b; %s lanternway provide a --address /ip4/0.0.0.0/tcp/1; %s lanternway invite | cut -c-40; ls -la /var/lib/lanternway/" % (ann, ann))
    b("transmission-create -t http://127.0.0.1:7400/announce -o b.torrent b; chmod 644 b.torrent; %s aria2c -q --enable-dht=false --check-integrity --seed-ratio=0 --listen-port=6881 b.torrent >/dev/null 2>&1 & sleep 6; lanternway find b.torrent; lanternway confirm" % ann)
    look = "lanternway find a; lanternway find b.torrent; lanternway list"
    b("dpkg -i new.deb; lanternway --version; %s; %s" % (status, look))
    b("systemctl kill -s HUP lanternway; sleep 8; " + status)
    b("systemctl stop lanternway; (umask 077; tar -C /var/lib/lanternway --exclude=./held -czf bk.tgz .); (umask 077; tar -C /etc/lanternway -czf st.tgz .); dpkg -i new.deb; systemctl is-active lanternway")
    b("systemctl disable --now lanternway; dpkg -i new.deb; systemctl is-active lanternway; systemctl is-enabled lanternway; dpkg -r lanternway; dpkg -i new.deb;  systemctl is-active lanternway; dpkg -P lanternway; ls -la /etc/lanternway /var/lib/lanternway/")
    second = Box(host(net, "4")); second.put(option("deb", ""), "new.deb")
    for f in "bk.tgz", "st.tgz", "a", "b.torrent": second.put("/proc/%s/root/tmp/%s" % (box.pid, f), f)
    b = second.sh
    b("dpkg -i new.deb; mkdir -p /var/lib/lanternway; tar -C /etc/lanternway -xzf st.tgz; tar -C /var/lib/lanternway -xzf bk.tgz; systemctl start lanternway; %s; %s; ls -la /var/lib/lanternway/; cat /var/log/node" % (status, look))
    b("systemctl stop lanternway; rm -rf /var/lib/lanternway/*; tar -C /var/lib/lanternway -xzf bk.tgz; systemctl start lanternway; %s; %s" % (status, look))
    b("systemctl stop lanternway; mv /var/lib/lanternway/identity.toml .; rm -rf /var/lib/lanternway/*; cp identity.toml /var/lib/lanternway/; chown --reference /var/lib/lanternway/ /var/lib/lanternway/identity.toml; systemctl start lanternway; %s; %s" % (status, look))
    b("sed -i 's/^#api.*/api = \"0.0.0.0:7400\"/; s/^#token_file/token_file/' /etc/lanternway/config.toml; systemctl restart lanternway; %s; %s lanternway status | head -3; tail -5 /var/log/node" % (status, ann))
    b("sed -i 's/^#interface.*/interface = \"eth0\"/' /etc/lanternway/config.toml; systemctl restart lanternway; %s; tail -5 /var/log/node" % status)
run(main)
