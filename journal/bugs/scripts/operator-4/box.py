"""A throw-away machine with a real systemd: namespaces, a control group and a root of its own, on a Host's link."""
from common import *

ROOT = r'''
echo $$ >"$2/cgroup.procs"
exec unshare -m -p -u -i -C -f --kill-child sh -ec '
mount -t tmpfs -o mode=755 tmpfs $0; cd $0; mkdir up work root; mount --bind root root; cd root
mkdir -p usr etc/units etc/systemd/system proc sys dev run tmp root home var/tmp var/log var/lib/dpkg/info var/lib/dpkg/updates old; chmod 1777 tmp var/tmp
mount -t overlay overlay -o lowerdir=/usr,upperdir=$0/up,workdir=$0/work usr
for d in bin sbin lib lib64; do ln -s usr/$d $d; done
printf "root:x:0:0::/root:/bin/sh\nann:x:1000:1000::/home:/bin/sh\n" >etc/passwd; printf "root:x:0:\nann:x:1000:\n" >etc/group
printf "Package: init-system-helpers\nStatus: install ok installed\nVersion: 1.65\nArchitecture: all\nMaintainer: x\nDescription: x\n" >var/lib/dpkg/status
mv usr/lib/systemd/system ../units; mkdir usr/lib/systemd/system; rm -rf usr/lib/systemd/system-generators usr/sbin/policy-rc.d
for t in sysinit basic multi-user network shutdown; do printf "[Unit]\nDescription=$t\n" >usr/lib/systemd/system/$t.target; done
mkdir -p etc/systemd/system/lanternway.service.d
printf "[Service]\nStandardOutput=append:/var/log/node\n" >etc/systemd/system/lanternway.service.d/log.conf
mount -t proc proc proc; mount --bind -o ro proc/sys proc/sys; mount -t sysfs -o ro sysfs sys; mount -t cgroup2 cgroup2 sys/fs/cgroup
mount -t tmpfs -o mode=755 tmpfs dev; mount -t tmpfs -o mode=755 tmpfs run; mkdir dev/pts dev/shm; mount -t devpts -o newinstance devpts dev/pts; ln -s pts/ptmx dev/ptmx
for d in null zero full random urandom tty; do cp -a /dev/$d dev/; done; touch dev/console; ln -s /proc/self/fd/0 dev/stdin; ln -s /proc/self/fd dev/fd
pivot_root . old; umount -l /old; mount --make-rshared /
exec env -i container=test setpriv --bounding-set -sys_time,-sys_module,-sys_boot,-sys_rawio /lib/systemd/systemd --unit=multi-user.target --log-target=console' "$1"
'''


class Box:
    def __init__(self, h):
        self.host, place = h, h.data + ".root"
        os.mkdir(place)
        mount = next(l.split()[1] for l in open("/proc/mounts") if " cgroup2 " in l)
        self.group = tempfile.mkdtemp(prefix="lanternway-", dir=mount + re.search("^0::(.*)", open("/proc/self/cgroup").read(), re.M)[1])
        self.process = subprocess.Popen(["nsenter", "-t", str(h.space.pid), "-n", "sh", "-ec", ROOT, "sh", place, self.group], stdin=subprocess.DEVNULL)
        h.net.helpers.append(self)
        child = lambda: subprocess.run(["pgrep", "-P", str(self.process.pid), "-x", "systemd"], capture_output=True, text=True).stdout.strip()
        wait(child, 20, "systemd")
        self.pid = child()
        wait(lambda: "running" in self.sh("systemctl is-system-running", False), 20, "the boot")

    def put(self, path, name):
        shutil.copy(path, "/proc/%s/root/tmp/%s" % (self.pid, name))

    def sh(self, line, show=True):
        done = subprocess.run(["nsenter", "-t", self.pid, "-m", "-p", "-n", "-u", "-i", "-r", "-w", "sh", "-c", "cd /tmp;" + line], text=True, stdin=subprocess.DEVNULL,
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT, env={"PATH": "/usr/sbin:/usr/bin", "HOME": "/root"}, timeout=120)
        if show:
            say("$", line[:200], "->", done.returncode, "\n" + done.stdout.rstrip())
        return done.stdout

    def kill(self):
        self.process.kill()
        self.process.wait()
        time.sleep(1)
        for folder, _, _ in os.walk(self.group, topdown=False):
            os.rmdir(folder)
