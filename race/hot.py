#!/usr/bin/env python3
# the hottest instructions of the new kernel, as % of the old one's time; and time by kind of the instruction before
import subprocess,re,collections,sys
B,P=sys.argv[1:3]
C=collections.Counter();old=0
for l in subprocess.run('perf script -i '+P+' -F ip,sym,symoff --no-demangle',shell=True,capture_output=True,text=True).stdout.split('\n'):
    m=re.match(r'\s*\w+ (\S+)\+0x(\w+)',l)
    if not m: continue
    if '_3old' in m[1]: old+=1
    elif 'spectramesh_index' in m[1]: C[m[1],int(m[2],16)]+=1
S={l.split()[-1]:int(l.split()[0],16) for l in subprocess.run(['nm',B],capture_output=True,text=True).stdout.split('\n') if len(l.split())==3}
D=[(int(m[1],16),re.sub(r'\s+',' ',re.sub(r'\w+ PTR ','',m[2]))) for l in subprocess.run(['objdump','-d','-Mintel','--no-show-raw-insn',B],capture_output=True,text=True).stdout.split('\n') if (m:=re.match(r'\s*([0-9a-f]+):\s*([^#<]*)',l))]
I={a:i for i,(a,_) in enumerate(D)}
print('after prefetch %.1f of %.1f'%(sum(n for (s,o),n in C.items() if 'prefetch' in D[I[S[s]+o]-1][1])*100/old,sum(C.values())*100/old))
for (s,o),n in C.most_common(int(sys.argv[3])):
    i=I[S[s]+o]
    L=subprocess.run(['addr2line','-i','-e',B,hex(D[i-1][0])],capture_output=True,text=True).stdout.split()
    print('%.2f'%(100*n/old),D[i-1][1].split()[0],*[x.split('/')[-1].replace('.rs','') for x in L if 'crates/index' in x and not re.search('vectors/|prefetch.rs|query_state',x)][:2],end='; ')
