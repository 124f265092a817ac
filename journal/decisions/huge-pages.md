# Huge pages for askers

Page faults and other kernel work were a quarter of an asker's time on 2,400 nodes. So [huge-pages.patch](huge-pages.patch) lets every command but a node and a tap use them. It lost.

`lab bench cost --kind link_cut` on 1,000 nodes, three alternating runs on a busy virtual machine:

| | small pages | huge pages |
|---|---|---|
| Page faults, thousands | 135, 131, 129 | 8, 7, 11 |
| System time, s | 0.95, 0.74, 0.82 | 1.62, 1.47, 1.72 |
| User time, s | 6.1, 4.8, 4.7 | 4.5, 5.2, 5.2 |
| The client's CPU for a question, ms | 236, 199, 203 | 270, 282, 287 |
| An idle node's own memory, MB (one run) | 4.9 | 7.9 |

A fault of 2 MB must clear all of it, and probably makes the host back all of it too. Telling the allocator never to give memory back changed neither column,
so the faults are first touches. Only using less memory will remove them.
