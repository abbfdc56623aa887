# Plots two runs of the churn experiment:
#
#   bench/experiment churn >open.txt && bench/experiment churn -open 0 >none.txt
#   gnuplot -c bench/churn.gnuplot open.txt none.txt >docs/churn.svg
set terminal svg size 960,640 font "sans,12" background "white"
set multiplot layout 2,2
set grid lc "#dddddd"
set border 3
set tics nomirror
set xlabel "seconds"
set yrange [0:*]
set offsets 0, 0, graph 0.3, 0
set key top left Left reverse
set style data lines
set linetype 1 lc "#0072b2" lw 2
set linetype 2 lc "#e69f00" lw 2
set linetype 3 lc "#555555" lw 1
busy(name) = column(name) > 0 ? column(name) : NaN

set title "Disk, all nodes (MiB)"
plot ARG1 using "seconds":"disk" lt 1 title "4,000 open", ARG2 using "seconds":"disk" lt 2 title "none open", \
     ARG1 using "seconds":"bound" lt 3 dt 2 title "2 × live + one window, replicated"
set title "Memory of the largest node (MiB)"
plot ARG1 using "seconds":"memory" lt 1 title "4,000 open", ARG2 using "seconds":"memory" lt 2 title "none open"
set title "Commit, median and 99th percentile (ms)"
plot ARG1 using "seconds":(busy("commit50")) lt 1 title "4,000 open", ARG2 using "seconds":(busy("commit50")) lt 2 title "none open", \
     ARG1 using "seconds":(busy("commit99")) lt 1 lw 1 dt 3 notitle, ARG2 using "seconds":(busy("commit99")) lt 2 lw 1 dt 3 notitle
set title "Listing the churned directory, median (ms)"
plot ARG1 using "seconds":(busy("list50")) lt 1 title "4,000 open", ARG2 using "seconds":(busy("list50")) lt 2 title "none open"
unset multiplot
