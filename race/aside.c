// Can a page's look-up be begun on a path that is never retired, so that nothing waits for it?
#include <stdio.h>
#include <stdint.h>
#include <string.h>
#include <time.h>
#include <sys/mman.h>
static double now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1e9+t.tv_nsec;}
#define P(x) __builtin_prefetch(x,0,3)
#define ASIDE(body,...) asm volatile("call 2f\n" body "1: lfence\n jmp 1b\n2: addq $(3f-4b),(%%rsp)\n ret\n3:"::__VA_ARGS__:"cc")
static inline void work(int n){uint64_t a=1,b=2,c=3;for(int i=0;i<n;i++)asm volatile(".rept 5\n imul %0,%0\n add %1,%2\n xor %2,%1\n add %1,%2\n lea 1(%1),%%rax\n lea 1(%2),%%rax\n.endr":"+r"(a),"+r"(b),"+r"(c)::"rax");}
int main(){size_t S=1ul<<31;char*m=mmap(0,S+(2<<20),3,34,-1,0);m+=-(size_t)m%(2<<20);madvise(m,S,14);memset(m,1,S);
 const char*N[]={"work only","no touch","burst","aside 2","aside 4","aside 6","aside 4, same page","paced 4","aside 4 + burst","warm pages"};double T[10]={0};uint64_t r=1;char*a[2][96];
 for(int i=0;i<192;i++)a[0][i%96]=a[1][i%96]=m;
 for(int rep=0;rep<40;rep++)for(int k=0;k<10;k++){double t=now();
  for(int q=0;q<300;q++){char**n=a[q&1],**o=a[~q&1];
   for(int i=0;i<96;i++){r=r*6364136223846793005+1442695040888963407;n[i]=m+(k==0||k==6?0:(r>>33)&(k==9?(2<<20)-1:-1)&~1023ul);}
   if(k==2)for(int i=0;i<96;i++)P(n[i]);
   if(k==8)for(int i=0;i<96;i++)P(o[i]);
   for(int j=0;j<96;j+=12){
#pragma GCC unroll 12
    for(int u=0;u<12;u++){int i=j+u;char**p=n+i;
    if(k==3&&u%2==0)ASIDE("4: prefetcht0 (%0)\n prefetcht0 (%1)\n","r"(p[0]),"r"(p[1]));
    if((k==4||k==6||k==8)&&u%4==0)ASIDE("4: prefetcht0 (%0)\n prefetcht0 (%1)\n prefetcht0 (%2)\n prefetcht0 (%3)\n","r"(p[0]),"r"(p[1]),"r"(p[2]),"r"(p[3]));
    if(k==5&&u%6==0)ASIDE("4: prefetcht0 (%0)\n prefetcht0 (%1)\n prefetcht0 (%2)\n prefetcht0 (%3)\n prefetcht0 (%4)\n prefetcht0 (%5)\n","r"(p[0]),"r"(p[1]),"r"(p[2]),"r"(p[3]),"r"(p[4]),"r"(p[5]));
    if(k==7&&u%4==0){P(p[0]);P(p[1]);P(p[2]);P(p[3]);}
    P(o[i]);P(o[i]+320);work(4);P(o[i]+640);P(o[i]+896);work(4);}}}
  T[k]+=now()-t;}
 for(int k=0;k<10;k++)printf("%s %.2f; ",N[k],T[k]/12e6);puts("us for 96 pages");}
