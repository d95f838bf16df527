# The burst on cold links

## The problem

When a region dies, each cell's new leader must replicate 3 to 13 MB of first writes over a
connection that carried nothing, or about 300 KB/s. TCP starts from ten packets and doubles once a
round trip. On a 250 ms link that alone is more than the whole budget beyond detection.

## Method

`experiments/coldlinks` opens one TLS connection for each trial on the test network (MTU 1500, BBR,
`TCP_NOTSENT_LOWAT` 128 KiB), prepares it, lets it age for 30 to 60 s, and times a burst from its
first write to the arrival of its last byte. The floor is half a round trip.

    sudo go run ./experiments/coldlinks [-loss 0.01] [-steady -trials 3]

Cells are median/worst in ms, of five links when idle and three with the steady stream. One run of
each table, all four at once on a shared 32-core virtual machine with Linux 7.3. Lossless cells
mostly repeat within a few percent; lossy ones do not, so read only large differences there.

| Word | Meaning |
|---|---|
| buffers | `SO_SNDBUF` and `SO_RCVBUF` of 4 MiB (which Linux doubles), set before the handshake |
| stripes4 | Four connections share the traffic |
| once*N* | *N* bytes of padding straight after the handshake |
| before*N* | Up to *N* bytes of padding from 0.8 s before the burst, as on first suspicion of a leader |
| restart | Every 4 s, set `TCP_CONGESTION` to `reno` and back to `bbr`, unless loss is being repaired |
| kick | The same once, 0.8 s before the burst |
| steady | Delay beyond propagation of 330 messages of 1 KiB a second (Poisson), before the burst |

## Results

### Idle, no loss

| strategy | 90ms 3MB | 90ms 13MB | 250ms 3MB | 250ms 13MB |
|---|---|---|---|---|
| plain | 741/1065 | 1386/1402 | 2439/2459 | 3370/3404 |
| cubic | 769/772 | 1048/1136 | 2132/2385 | 2897/3142 |
| buffers | 1049/1059 | 950/1269 | 2032/2033 | 2632/3038 |
| stripes4 | 879/880 | 1075/1077 | 1944/1962 | 2487/2490 |
| stripes4+buffers | 868/875 | 1060/1063 | 1934/1944 | 2464/2469 |
| before256K | 417/421 | 752/756 | 1645/1651 | 2602/2622 |
| before1M | 239/290 | 615/625 | 1641/1648 | 2609/2625 |
| before8M | 276/289 | 614/620 | 1647/1658 | 2598/2612 |
| before8M+buffers | 281/289 | 274/481 | 1656/1659 | 2241/2247 |
| once4M | 142/143 | 445/447 | 394/395 | 1243/1244 |
| once4M+buffers | 93/95 | 287/287 | 257/258 | 793/797 |
| once4M+buffers+kick | 70/74 | 259/261 | 190/193 | 711/717 |
| restart | 736/736 | 1072/1075 | 2036/2038 | 2985/2988 |
| restart+before8M+buffers | 94/96 | 274/277 | 1274/1277 | 1852/1855 |
| restart+once1M+buffers | 234/235 | 441/441 | 653/653 | 1224/1229 |
| restart+once4M | 139/142 | 432/436 | 384/385 | 1186/1191 |
| restart+once4M+buffers | 70/72 | 262/265 | 190/191 | 711/714 |

### Idle, 1% loss each way

| strategy | 90ms 3MB | 90ms 13MB | 250ms 3MB | 250ms 13MB |
|---|---|---|---|---|
| plain | 1401/1528 | 2154/5037 | 3424/3835 | 5069/5522 |
| cubic | 12161/>15 s | >15 s/>15 s | >15 s/>15 s | >15 s/>15 s |
| buffers | 1216/1448 | 1838/2083 | 3366/3604 | 4238/4618 |
| stripes4 | 1168/1396 | 1646/2113 | 2868/3056 | 3613/6900 |
| stripes4+buffers | 1101/1189 | 1326/1368 | 2676/3046 | 3529/3699 |
| before256K | 682/766 | 1310/1595 | 2766/5465 | 4851/6264 |
| before1M | 712/913 | 1262/3750 | 2384/2824 | 4597/4856 |
| before8M | 672/956 | 1277/1406 | 2407/2935 | 4690/5013 |
| before8M+buffers | 502/714 | 983/1224 | 2348/3133 | 3605/4034 |
| once4M | 322/410 | 901/916 | 882/885 | 2771/2970 |
| once4M+buffers | 232/265 | 709/783 | 524/528 | 1859/2071 |
| once4M+buffers+kick | 165/169 | 694/708 | 446/688 | 1733/1894 |
| restart | 1031/1208 | 1760/1836 | 2949/3781 | 4832/5265 |
| restart+before8M+buffers | 276/422 | 780/839 | 1901/2164 | 3312/3418 |
| restart+once1M+buffers | 461/557 | 993/1168 | 1178/1566 | 2520/2928 |
| restart+once4M | 229/323 | 1055/1368 | 884/887 | 2680/2702 |
| restart+once4M+buffers | 227/244 | 604/706 | 447/455 | 1950/2064 |

### Steady stream, no loss

| strategy | 90ms 3MB | 90ms 13MB | steady p50/p99 | 250ms 3MB | 250ms 13MB | steady p50/p99 |
|---|---|---|---|---|---|---|
| plain | 365/766 | 692/696 | 0/174 | 818/1001 | 1736/1741 | 0/348 |
| cubic | 411/414 | 700/701 | 0/5 | 874/877 | 1605/1640 | 0/5 |
| buffers | 364/369 | 588/609 | 0/160 | 764/770 | 1340/2012 | 0/356 |
| stripes4 | 444/676 | 627/965 | 0/40 | 833/834 | 1681/2034 | 0/266 |
| stripes4+buffers | 427/428 | 621/707 | 0/41 | 832/1066 | 1302/1366 | 0/249 |
| before256K | 274/275 | 599/607 | 0/160 | 710/729 | 1655/1936 | 0/316 |
| before1M | 194/200 | 527/528 | 0/163 | 489/495 | 1447/1448 | 0/309 |
| before8M | 141/143 | 441/448 | 0/161 | 432/446 | 1381/1385 | 0/355 |
| before8M+buffers | 72/75 | 254/261 | 0/160 | 292/310 | 776/1281 | 0/360 |
| once4M | 142/144 | 451/456 | 0/160 | 392/399 | 1253/1729 | 0/315 |
| once4M+buffers | 95/102 | 269/271 | 0/146 | 241/241 | 733/764 | 0/322 |
| once4M+buffers+kick | 62/64 | 251/252 | 0/165 | 165/165 | 663/670 | 0/332 |
| restart | 450/466 | 799/801 | 0/5 | 843/910 | 1770/1770 | 0/5 |
| restart+before8M+buffers | 77/83 | 257/259 | 0/5 | 326/338 | 995/1012 | 0/5 |
| restart+once1M+buffers | 159/161 | 371/375 | 0/5 | 405/407 | 943/948 | 0/5 |
| restart+once4M | 139/143 | 423/445 | 0/5 | 381/385 | 1181/1182 | 0/5 |
| restart+once4M+buffers | 69/75 | 247/252 | 0/5 | 178/183 | 695/697 | 0/5 |

### Steady stream, 1% loss each way

| strategy | 90ms 3MB | 90ms 13MB | steady p50/p99 | 250ms 3MB | 250ms 13MB | steady p50/p99 |
|---|---|---|---|---|---|---|
| plain | 688/2861 | 1782/2229 | 1/208 | 1357/1676 | 3642/3820 | 52/433 |
| cubic | >15 s/>15 s | >15 s/>15 s | 12054/24557 | >15 s/>15 s | >15 s/>15 s | 16849/43307 |
| buffers | 517/2937 | 1069/6280 | 1/201 | 1261/1425 | 2401/2635 | 72/457 |
| stripes4 | 2016/2376 | 4895/5333 | 1/115 | 1730/3211 | 5312/8592 | 1/343 |
| stripes4+buffers | 1902/1962 | 3604/3950 | 1/115 | 1472/1680 | 2046/2277 | 1/348 |
| before256K | 582/2495 | 1152/4934 | 1/223 | 1377/2170 | 3172/3247 | 59/457 |
| before1M | 2217/2567 | 5872/6062 | 1/229 | 912/968 | 2905/2918 | 56/479 |
| before8M | 393/2216 | 1277/4781 | 1/233 | 964/1030 | 2971/3208 | 44/483 |
| before8M+buffers | 320/2027 | 5053/5320 | 1/202 | 805/813 | 2049/2209 | 69/443 |
| once4M | 384/2607 | 1024/6035 | 1/188 | 951/2658 | 2730/3143 | 65/453 |
| once4M+buffers | 333/2540 | 587/5340 | 1/196 | 538/1503 | 2121/2359 | 58/452 |
| once4M+buffers+kick | 700/734 | 615/5747 | 1/211 | 753/787 | 2169/2245 | 65/473 |
| restart | 770/770 | 1404/1561 | 1/101 | 1276/1400 | 3204/3522 | 47/335 |
| restart+before8M+buffers | 305/326 | 642/757 | 1/103 | 845/916 | 2150/2359 | 34/267 |
| restart+once1M+buffers | 341/360 | 889/939 | 1/100 | 1048/1095 | 2179/2343 | 58/285 |
| restart+once4M | 491/505 | 881/968 | 1/103 | 871/921 | 2891/3158 | 47/267 |
| restart+once4M+buffers | 164/168 | 705/717 | 1/101 | 429/970 | 1714/2345 | 62/309 |

## What we chose

Restart, 4 MB of padding once, and fixed buffers, together. A 3 MB burst on an idle link falls from
741 to 70 ms at 90 ms, and from 2,439 to 190 ms at 250 ms. Each part removes its own limit:

- **Padding once is enough.** BBR does not shrink its window on an idle or lightly used connection,
  so the warmth was still there up to 60 s later. The window ends near the size of the padding, and
  1 MB buys about three quarters of the gain. Padding on suspicion costs nothing until it is needed
  and is as good at 90 ms, but at 250 ms its 0.8 s are three round trips. It suits links that are
  too many to warm in advance.
- **Restarting BBR** keeps the congestion window but returns to the start-up phase and resets the
  ten-second timer of PROBE_RTT. That probe cuts the window to four packets for at least 200 ms, and
  it alone puts a steady stream's p99 at 174 and 348 ms, against 5 ms without it. No socket option
  turns it off. Restarting also rescues a lossy, lightly used link. There some plain connections took
  2 to 6 s over a burst at 90 ms, warmed or not; our reading is that BBR had left start-up with a
  low estimate of the bandwidth, which it then raises by a quarter every eight round trips.
- **Fixed buffers** lift the 4 MB ceiling of send-buffer tuning, and matter for the large burst.
  Linux caps them silently at `net.core.wmem_max` and `rmem_max` (4 MiB here, 208 KiB on many
  systems) and turns tuning off all the same, so set them only where the cap allows.

## Wrong guesses

- We expected warmth to fade, and to need periodic padding. It did not.
- We expected four stripes to save two round trips. They save about that at 250 ms and little or
  nothing at 90 ms, and with loss and a steady stream they were among the worst.
- Cubic has no probe and the same clean p99, but collapses at 1% loss.

## Not measured

These links had no bottleneck. Through one a warm window can send megabytes at once, and a restarted
BBR overshoots as a new connection would; [narrow links](narrow-links.md) has what that costs. Only BBR version 1 was tried, and no link was older than 60 s.
