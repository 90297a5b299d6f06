# DF6: a relative XDG_CONFIG_HOME dropped the config file

**Found by** a model that tested the operator's tools, with `tending/relative-xdg-drops-config`.

**How it showed.** With `XDG_CONFIG_HOME=~/.config`, as a unit or a crontab leaves it, the node ignored its config file without a word, and joined outside its VPN.

**Cause.** `os.UserConfigDir` fails for a relative path, and the command took that for a system without a place for settings.

**Fix.** It reads the file that the value names from the home folder, if there is one, and otherwise the one in `~/.config`.

**Test.** `TestARelativeConfigHomeDropsNoConfigFile`.
