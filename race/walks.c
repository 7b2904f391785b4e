// What does a page's look-up cost, in ns, when so many are asked for together amid computing? gcc -O2 walks.c
#define _GNU_SOURCE
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#define SIZE (3584ull << 20)
static double now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1e9+t.tv_nsec;}
static uint64_t s=1;static inline uint64_t rnd(void){s+=0x9e3779b97f4a7c15ull;uint64_t z=s;z=(z^z>>30)*0xbf58476d1ce4e5b9ull;z=(z^z>>27)*0x94d049bb133111ebull;return z^z>>31;}
enum{N=32768};static char*m,*at[N];
int main(){char*raw=mmap(0,SIZE+(2<<20),3,MAP_PRIVATE|MAP_ANONYMOUS,-1,0);m=(char*)(((uint64_t)raw+(2<<20)-1)&~((2ull<<20)-1));madvise(m,SIZE,MADV_HUGEPAGE);memset(m,1,SIZE);
 double sum[10]={0};
 for(int r=0;r<40;r++)for(int k=0;k<10;k++){int burst=k==9?16:1<<k;
  for(int i=0;i<N;i+=512){char*base=m+rnd()%448*(8<<20);for(int j=0;j<512;j++)at[i+j]=k==9?m:base+rnd()%(8<<20);}
  double t=now();
  for(int i=0;i<N;i+=burst){for(int j=0;j<burst;j++)asm volatile("prefetcht0 (%0)"::"r"(at[i+j]));
   for(int j=0;j<burst*8;j++)asm volatile(".rept 24\nadd %%rbx,%%rax;add %%rbx,%%rcx;vpaddd %%xmm0,%%xmm1,%%xmm2\n.endr":::"rax","rcx","xmm2");}
  sum[k]+=(now()-t)/N/40;}
 for(int k=0;k<9;k++)printf("%d: %.1f; ",1<<k,sum[k]-sum[9]);printf("beside %.1f\n",sum[9]);}
