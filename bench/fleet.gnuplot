# Plots a run of bench/fleet in which a zone was lost for a while, and what its nodes used:
#
#   bench/fleet table 10 >docs/fleet.csv
#   gnuplot -c bench/fleet.gnuplot docs/fleet.csv docs/fleet-nodes.csv LOST BACK >docs/fleet.svg
#
# LOST and BACK are seconds into the run.
set terminal svg size 960,640 font "sans,12" background "white"
set datafile separator comma
set multiplot layout 2,2
set grid lc "#dddddd"
set border 3
set tics nomirror
set xlabel "minutes (shaded: one zone of three is lost)"
set xrange [0:35]
set key top left Left reverse horizontal samplen 2
set style data lines
set linetype 1 lc "#0072b2" lw 2
set linetype 2 lc "#e69f00" lw 2
set linetype 3 lc "#555555" lw 1
set object rectangle from ARG3 / 60.0, graph 0 to ARG4 / 60.0, graph 1 behind fc "#f0f0f0" fs solid noborder
minutes(_) = column("seconds") / 60

set title "Each second"
set yrange [0:300]
plot ARG1 using (minutes(0)):"commits" lt 1 title "commits", ARG1 using (minutes(0)):(column("reads") / 100) lt 2 title "hundreds of reads"
set title "CPU of the nodes that serve (% of two cores)"
set yrange [0:100]
plot ARG2 using (minutes(0)):"cpu_median" lt 1 title "median", ARG2 using (minutes(0)):"cpu_most" lt 2 title "busiest"
set logscale y
set title "Read (ms)"
set yrange [1:1000]
plot ARG1 using (minutes(0)):"read50" lt 1 title "median", ARG1 using (minutes(0)):"read99" lt 2 title "p99", 10 lt 3 dt 2 title "target"
set title "Commit (ms)"
set yrange [10:10000]
plot ARG1 using (minutes(0)):"commit50" lt 1 title "median", ARG1 using (minutes(0)):"commit99" lt 2 title "p99", 100 lt 3 dt 2 title "target"
unset multiplot
