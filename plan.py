B='--seconds 10 --proof-bytes '
if n==0:
    def rest():
        drill('zk',dur(open('scenarios/zkvm-bytes.toml').read(),'140s').replace('1m30s','50s').replace('at = "3m"','at = "90s"'),'8-31','--provers-per-process 3',t=260)
        par(lambda:drill('pl',pause('leader'),'8-15',t=220),lambda:drill('pf',pause('follower'),'16-23',t=220),lambda:print(sh(f"taskset -c 24-31 {C} bench snapshots --seconds 30 --json",190)[-130:]))
    par(lambda:drill('b200',open(ST+'burst.toml').read(),'0-7',t=480),rest)
if n==1:
    for i,e in enumerate(['X_OLD=1','','X_OLD=1','','X_CACHE=1500']): bench('Y=1 '+e,B+'1300000',True)
if n==2:
    for e in 'X_OLD=1','': bench('Y=1 '+e,B+'250000',True)
    m=lambda *a:[print(sh(f"{C} bench market --json --provers {p} --rollups {r}")[:135]) for p,r in a]
    par(lambda:m((600,3),(20000,100),(600,3),(20000,100)),lambda:m((100000,1000)))
