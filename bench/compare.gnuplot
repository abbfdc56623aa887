# Plots three runs of bench/compare, a bar for each:
#
#   gnuplot -c bench/compare.gnuplot docs/peers.csv >docs/peers.svg
set terminal svg size 960,280 font "sans,12" background "white"
set datafile separator comma
set multiplot layout 1,3
set grid ytics lc "#dddddd"
set border 3
set tics nomirror
set xtics ("mews" 2, "PostgreSQL" 6, "etcd" 10) scale 0
set xrange [0:12]
set yrange [0:*]
set boxwidth 0.85
set style fill solid noborder
unset key
set linetype 1 lc "#0072b2"
set linetype 2 lc "#999999"
array titles = ["Server CPU a task (ms)", "Tasks a second", "Commit p99 (ms)"]
array columns = [4, 3, 7]
do for [i = 1:3] {
  set title titles[i]
  plot ARG1 skip 1 using (4 * floor($0 / 3) + $2):(column(columns[i])):($0 < 3 ? 1 : 2) with boxes lc variable
}
unset multiplot
