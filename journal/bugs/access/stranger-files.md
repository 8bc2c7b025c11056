# Strangers could take the descriptors that the disk needed

Connections that never logged in could hold so many descriptors that a secure node exited when its log needed a file.

`tools/defects/stranger_files.py` shows it. The cause, the fix, the tests and the cost are those of [idle clients](../storage/no-descriptors.md).
