n=$(cat /tmp/probe-n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/probe-n
case $n in
0) set -- A=0 "XV=35 XP=15" MIMALLOC_ALLOW_THP=1 "XH=2 XC=2 XS=32" "XG=25 XV=25 XP=10" MIMALLOC_PURGE_DELAY=-1;;
1) set -- "XV=50 XG=25 XP=20" A=0 "XP=15" "XG=25" "XS=32" MIMALLOC_ALLOW_THP=1;;
*) set -- "XG=25 XV=25 XP=10" "XV=35 XP=15" A=0 "XH=2 XC=2 XS=32" "XS=3 XC=8" "XV=35 XP=15 MIMALLOC_ALLOW_THP=1";;
esac
for s; do echo "$s: $(env $s target/release/coppice bench --seconds 8 --json 2>&1 | tr -d ' \n"' | cut -c1-200)"; done
