#!/usr/bin/env python3
"""A survey of lists and config files, given to this program and to that of --old. PPP stands for a private torrent."""
from common import *
LISTS = ["a\0b", "AAA\0x", "hash,private\nAAA,no\nx\0hash", 
 "hash,name,private\n-,Keys,no\nAAA,a,no\nPPP,b,yes", "hash,name,private\n,Keys,private\nAAA,a,no\nPPP,b,yes",
 "hash,name,private\nn/a,Magnet,no\nAAA,a,no\nPPP,b,yes", "name,hash,private\nKeys,,no\na,AAA,no\nb,PPP,yes", "name,hash,private\nKeys\na,AAA,no\nb,PPP,yes",
 "name\thash\tprivate\nKeys\t\t\na\tAAA\tno\nb\tPPP\tyes", "name,hash,private\nKeys,,\na,AAA,no\nb,PPP,yes",
 "hash,name,private\nAAA,a,no\nhash,name\nBBB,b,no\nPPP,b,yes", "hash,name,private\nAAA,a,no\nmagnet,Title,no\nPPP,b,yes", "hash,name,private\nAAA,a,no\nmagnet,Path,yes\nPPP,b,yes",
 "hash,name,private\nAAA,a,no\nname,hash,private\nb,BBB,no\nb,PPP,yes", "hash,name\nAAA,a\nhash,size,private\nBBB,1,no\nPPP,1,yes", "hash,name\nAAA,a\nsize,private,hash\n1,no,BBB\n1,yes,PPP",
 "hash,size\nAAA,1\nsize,hash\n1,BBB", "hash,size\nAAA,1\n,hash\n1,BBB", "hash,size\nAAA,1\nhash,size\nBBB,1", "name,hash,size\na,AAA,1\n,,hash\n1,2,BBB",
 "hash,name,private\nAAA,a,no\nhash;name;private\nBBB;b;no\nPPP;c;yes", "hash,private\nAAA,no\nhash,privat\nPPP,yes", "hash,name,private\nAAA,a,no\nhash,name,Private torrent\nPPP,b,yes",
 "| **Hash** | **Is private?** |\n|---|---|\n| AAA | no |\n| PPP | yes |", "| <b>Hash</b> | Private |\n|---|---|\n| AAA | no |\n| PPP | yes |",
 "| Hash | Private |\n|---|---|\n| `AAA` | *no* |\n| `PPP` | `true` |\n| BBB | `-` |", "| Hash | Name | Private |\n|---|---|---|\n| AAA | _Yes_ | no |\n| BBB | _Keys_ | no |",
 "AAA  *hash\nBBB  __file__\n", "AAA  _key_\nBBB *_no_", "__hash__\nAAA", "| Name | Hash | Private |\n|---|---|---|\n| **Keys** | | |\n| a | AAA | no |\n| b | PPP | yes |",
 "| Name | Hash | Private |\n|---|---|---|\n| **Magnet links** |\n| a | AAA | no |\n| b | PPP | yes |",
 "| Name | Hash | Private |\n|---|---|---|\n| a | **magnet** | no |\n| a | AAA | no |\n| b | PPP | yes |",
 "| Name | Hash | Private |\n|---|---|---|\n| a | `magnet` | no |\n| b | PPP | yes |",
 "| Name | Hash | Private |\n|---|---|---|\n| **Keys** | - | no |\n| a | AAA | no |\n| b | PPP | yes |",
 '{"hash":"AAA","private":[]}', '{"hash":"AAA","private":{"Bool":false,"Valid":true}}', '{"private":[{"hash":"PPP"}],"public":[{"hash":"AAA"}]}', '{"private":["PPP"],"hashes":["AAA"]}',
 '[{"hash":"AAA","private":false},{"hash":"PPP","info":{"private":1}}]', "Name Hash Private\na AAA no\nName Hash Private\nb PPP yes",
 "hash,name,private\nAAA,a,no\n\ufeffhash,private,name\nPPP,yes,\nBBB,no,b", "hash,name,private\nAAA,a,no\nhash,name,private\nPPP,b,yes",
 "hash,name,private\nAAA,a,no\nhash,name,private,\nPPP,b,yes",]
def main(net, control):
    f = found(net); g = join(net, f.invite()); net.settle(); time.sleep(6)
    def one(x):
        i, text = x; out = []
        for p in option("old", ""), PRESENT:
            h = {n: key((i, p, n))[:40] for n in ("AAA", "BBB", "PPP")}; t = text
            for n in h: t = t.replace(n, h[n])
            d = subprocess.run([p, "provide", "-", "--findable", "--address", address(1), "--api", "http://127.0.0.1:10000"], input=t + "\n", text=True, capture_output=True, timeout=60)
            out.append((d.returncode, [n for n in h if g.find(h[n])[0] == 200], "PANIC" if "panic" in d.stderr else ""))
        return out
    for t, o in zip(LISTS, each(one, list(enumerate(LISTS)), 8)):
        print("!!" if "PPP" in o[1][1] or o[1][2] else "~~" if o[0] != o[1] else "  ", repr(t), o)
    for c in ['bootstrap = ["%s@%s:7500", "%s@%s:7500"]' % (f.peer, f.ip, g.peer, g.ip), 'listen = ["198.18.9.1:7500"]', 'bootstrap = []', 'upload_cap = 5\nupload-cap = 6', 'listen = ["198.18.9.1:7500","198.18.9.1:7500"]', 'upload_cap = []']:
        open(net.folder + "/c.toml", "w").write(c + "\n")
        for p in option("old", ""), PRESENT:
            d = subprocess.run(["timeout", "1.5", p, "node", "--config", net.folder + "/c.toml", "--data", net.folder + "/cfg", "--network", net.file, "--mdns=false", "--port-mapping", "manual", "--api", "127.0.0.1:10099", "--listen", "198.18.9.1:7500"], capture_output=True, text=True)
            print(c[:30], d.returncode, d.stderr[-150:] if d.returncode != 124 else "")
run(main)
